# K78: With one damaged copy and one intact copy, no Read may fail with `data_loss`

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/store`.

**Symptom.** S5, S6: with one damaged copy and one intact copy, no Read may fail with `data_loss`. One bit of a blob is flipped at the receiver. Five clients then read the coflow, starting 60 ms apart. Each round uses a new coflow. --control runs the same Reads one after another.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/store/concurrent_reads_of_damaged_blob.py`, expected to fail.
