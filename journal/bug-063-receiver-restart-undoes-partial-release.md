# K63: A receiver's restart undoes a returned release, and the flow is delivered twice

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** S9, B3: a receiver's restart undoes a returned release, and the flow is delivered twice. Host 2 has flows 0 and 1 of a --finish-late coflow; flow 2, for host 3, is outstanding. The lead is paused for 6 s after the deadline, and `recv --partial --only 0` writes and releases flow 0. The lead resumes, host 2 restarts with its disk intact, and the sender's job repeats its sends. The control does not restart host 2.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/receiver_restart_undoes_partial_release.py`, `tests/reproductions/history/restart_undoes_partial_release.py`, `tests/reproductions/retention/partial_release_undone.py`, `tests/reproductions/retention/move_drops_missing_flow.py`, expected to fail.
