# K151: A host refuses replies although unfinished calls hold only a small part of its quota

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R5: a host refuses replies although unfinished calls hold only a small part of its quota. A lead is killed while 2,000 calls with replies of 10 KB run, which then stay unfinished and count as 29 MB of the 256 MiB. Another lead fetches replies of 8 MiB, one at a time. The host fails them with resource_exhausted instead of evicting the replies that it has sent. Every setting is the default. The control does not kill the lead.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/eviction_stops_early.py`, expected to fail.
