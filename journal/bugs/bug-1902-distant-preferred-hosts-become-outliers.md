# K1902: Preferred hosts in a distant zone are never used, and their own zone then avoids them too

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Promise** V8: calls go to `preferred_hosts`, and then to the caller's zone. `journal/zone-preference.md` says that distance makes no host an outlier.

**Symptom** Twelve healthy, nearly idle hosts are in three zones that are 20 ms apart each way, and `initial_rtt` is 40 ms. After some seconds of local gathers, the four leads of zone 0 name the hosts of
zone 1 in `preferred_hosts`. Only 0% to 49% of their replies come from those hosts, for as long as the load runs. At 0%, the leads of zone 1, which name no hosts, leave their own zone as well: 83% of their replies
came from the other two, 40 ms later. No gather failed. Zones that are 3 to 10 ms apart did not show it.

**Cause** A lead learned a zone's distance only from the reply to a shard's first request, while that host was still the shard's replica. Without a sample it expects a local delay, so a local replica
took the call over before that reply arrived. Pongs were samples only after a first one. So the lead kept accusing the distant hosts, and the accusations of three racks applied to the leads of the hosts' own zone.

**Fix** Pongs are samples as soon as a gather with preferences has chosen a host in another zone. A lead's first calls to a distant zone still move, until a Pong arrives one round trip later.

**Tests** `ShardIdTest.PreferredHostsInADistantZoneGetTheCalls`, and `tests/reproductions/fleet/distant_preferred_hosts_become_outliers.py`.
