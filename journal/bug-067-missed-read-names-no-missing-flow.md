# K67: A Read of a missed coflow names the missing flows, or fails with missed

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises A2 and S19: a Read of a missed coflow names the missing flows, or fails with missed. Receiver 2 is down while a coflow misses. allow_unknown_status is documented to matter only if the status cannot be established. Here the status is known. --control reads without that option.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/missed_read_names_no_missing_flow.py`, expected to fail.
