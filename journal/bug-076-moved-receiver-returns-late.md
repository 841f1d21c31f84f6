# K76: A Read on a moved receiver fails with not_found, also after completion

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises S21, A13 and R3: a Read on a moved receiver fails with not_found, also after completion. Receiver 2 stores its flow and dies. The job moves the flow to host 3, where it is read and released. Host 2 returns with its disk intact after the lead's retry_period, as after an ordinary repair. --control lets it return at once.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/moved_receiver_returns_late.py`, expected to fail.
