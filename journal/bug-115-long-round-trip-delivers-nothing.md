# K115: With a round trip of 100 ms, no reply is ever delivered

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R1 (an undocumented limit): with a round trip of 100 ms, no reply is ever delivered. The cluster file states that round trip in initial_rtt, and each gather has a reply of 100 bytes and a timeout of 5 s. Every grant seems older than its lifetime of 90 ms. The control has a round trip of 60 ms.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/long_round_trip_delivers_nothing.py`, expected to fail.
