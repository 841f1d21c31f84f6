# K145: A node that moves during a partition is never found

Status: open

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/moved_host_is_never_found.py`).

**Symptom** An embedded node that restarts at a new address during a partition stays unreachable.

**Cause** Its handshakes stop after about 1 s.

**Fix** None has been attempted.

**Tests** Only the scripts above.
