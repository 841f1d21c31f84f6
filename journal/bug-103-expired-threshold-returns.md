# K103: An admission threshold that has expired returns after an idle period, and sheds gathers

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom.** An admission threshold that has expired returns after an idle period, and sheds gathers. One shard's server is paused for 6 s while four leads run gathers with a 1 s timeout. The server resumes and all traffic stops. After 15 s, light traffic starts on the idle cluster. The control reads each daemon's metrics at the end of the idle period, which makes it run its event loop once.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/stress/expired_threshold_returns.py`, expected to fail.
