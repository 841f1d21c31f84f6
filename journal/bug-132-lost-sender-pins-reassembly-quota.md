# K132: The partial flows of a lost sender block other coflows at an idle receiver

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S20, B9: the partial flows of a lost sender block other coflows at an idle receiver. Five hosts with default settings. Host 4 sends 400 flows of 1 MiB to host 0 in a finish_late coflow with a timeout of 1 s, and is killed after about 150 MB. Then host 3 sends host 0 two unrelated coflows: 20 MB with a timeout of 10 s, and one late flow of 100 kB with finish_late. With --control, host 4 is killed after its flows have arrived.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/lost_sender_pins_reassembly_quota.py`, expected to fail.
