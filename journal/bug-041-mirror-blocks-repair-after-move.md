# K41: After MoveReceiver, a mirror transfer and a repair of one flow share a transfer id

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S3, S4, B4: after MoveReceiver, a mirror transfer and a repair of one flow share a transfer id. Five hosts with default settings. Host 0 leads 12 coflows. In each, host 4 sends 100 flows to itself, so host 0 holds their second copies. Host 4 is lost for good before the coflows end. The job moves its flows to host 0, host 1 sends them again, and every Send succeeds. 40 s after that loss, with all health gauges at 0, host 1 restarts with an empty disk. Another 45 s later host 0 restarts with an empty disk, and reads the flows. With --control, host 4 is lost before it sends its flows, so host 0 holds no copies for it.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/mirror_blocks_repair_after_move.py`, expected to fail.
