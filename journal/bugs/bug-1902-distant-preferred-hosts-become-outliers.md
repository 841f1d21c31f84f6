# K1902: Preferred hosts in a distant zone are never used, and their own zone then avoids them too

Status: open
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** V8: calls go to `preferred_hosts`, and then to the caller's zone. `journal/zone-preference.md` says that distance makes no host an outlier.

**Symptom** Twelve healthy, nearly idle hosts are in three zones that are 20 ms apart each way, and `initial_rtt` is 40 ms. After some seconds of local gathers, the four leads of zone 0 name the hosts of
zone 1 in `preferred_hosts`. Only 0% to 49% of their replies come from those hosts, for as long as the load runs. At 0%, the leads of zone 1, which name no hosts, leave their own zone as well: 83% of their replies
came from the other two, 40 ms later. No gather failed. Zones that are 3 to 10 ms apart did not show it.

**Cause** By the code; no patched build confirmed it. A lead learns a zone's distance only from the reply to a shard's first request, while that host is still the shard's replica (`ShardTable::RecordRoundTrip`).
Without a sample it expects a local delay, so a local replica takes the call over before that reply arrives. Pongs are samples only if `HasSamples()` already holds (`src/core/gather/host_prober.cc:18`).
So the lead never gets its first sample, and keeps accusing the distant hosts. The accusations of leads in three racks become shared, and then apply to the leads of the hosts' own zone.

**Fix** Take a zone's first sample from a Pong or a handshake, and accuse no host of another zone whose distance is unknown.

**Tests** `tests/reproductions/fleet/distant_preferred_hosts_become_outliers.py`: broken in 3 of 3 runs, one of them for both zones; the control held in 2 of 2.
