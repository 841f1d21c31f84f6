# K177: With no fault and most workers free, gathers are shed if the handler takes half of the timeout

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** R7, B14: with no fault and most workers free, gathers are shed if the handler takes half of the timeout. The load needs 25 of 64 workers. With --control, the handler takes 35 ms instead of 50 ms.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/slow_handler_is_shed.py`, expected to fail.
