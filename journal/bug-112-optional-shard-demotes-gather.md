# K112: An overloaded link of a shard that is not required demotes the whole gather

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** Q7, G13: an overloaded link of a shard that is not required demotes the whole gather. A gather needs one of its two shards. Host 1 has a link of 1 Mbps, and cannot send its reply in time. The lead demotes the gather instead of dropping that shard. The other call then never gets the worker that becomes free on host 2, so the caller gets no reply at all. In the control, host 1's only worker is overloaded instead of its link.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/optional_shard_demotes_gather.py`, expected to fail.
