# K111: With 2 ms of jitter, an idle port demotes its only gather and starves it until the deadline

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** B14: with 2 ms of jitter, an idle port demotes its only gather and starves it until the deadline. One caller runs one gather at a time on shaped links of 1 Gbps. Every eleventh has 8 MB of replies, which take 70 ms of the port, and a timeout of 5 s. The control has a fixed delay of 3 ms in place of a delay of 1 to 3 ms.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/jitter_starves_gather.py`, expected to fail.
