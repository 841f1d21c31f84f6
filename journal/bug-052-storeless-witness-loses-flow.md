# K52: Of two hosts, one runs as an embedded node without its data directory for 4 s

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** B4, S3: of two hosts, one runs as an embedded node without its data directory for 4 s. Meanwhile the other starts with an empty disk, and takes itself for new. The flow and its intact copy are then lost. With --control, the first host is stopped for those 4 s.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/storeless_witness_loses_flow.py`, expected to fail.
