# K307: `recv` of a coflow that finished late writes no flow, with the exit status of a success

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** L7, L10: `recv` of a coflow that finished late writes no flow, with the exit status of a success. The receiver's daemon dies while `recv` verifies the flow, and stays down for `reconnect_timeout`. `recv` learns `finished_late` from a separate listing, and ignores its failure. It writes nothing and exits with 3, as it does after writing every flow. The control leaves the daemon running.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/late_recv_writes_nothing.py`, expected to fail.
