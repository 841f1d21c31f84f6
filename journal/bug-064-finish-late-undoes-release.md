# K64: A flow is not delivered again after its Release has returned

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises B3 and S9: a flow is not delivered again after its Release has returned. A coflow with finish_late has delivered flow 0 to host 2 and waits for flow 1. Datagrams from the lead to host 2 are lost for about 6 s. The job on host 2 reads flow 0 with allow_unknown_status and releases the coflow. The senders repeat each Send that ends in outcome_unknown, as documented. No process restarts and no disk fails. --control omits the loss of datagrams.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/finish_late_undoes_release.py`, expected to fail.
