# K283: one user's partial frames could exhaust a daemon's memory

Status: fixed

Severity: crash

**Found by** reading the code, in the independent, model-run tests of release 0.5.0.

**Symptom**: Each of 2,048 connections could hold 32 MiB of a frame that it never finished.

**Cause**: Only the size of one frame was limited.

**Fix**: While a user's partly received frames above 64 KiB hold 256 MiB, the daemon reads no further one of that user.

**Cost**: Stopped jobs that hold that much delay the large requests of the same user.

**Tests**: `ClientServerLimitTest.PartialFramesOfOneUserWaitForEachOther`. It was not shown on a real daemon.
