# K33: A partial release while the lead was silent expired the other flows, or stopped a `finish_late` coflow

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: A job released one flow during a partition of 6 s. The receiver deleted the others before the coflow had
ended, although their `Send`s later succeeded.

**Cause**: The release recorded the timeout of the lead as the outcome. That closed the holding and started its
retention.

**Fix**: A partial release records only an outcome that the lead has announced, and the retention counts from that
record. A released flow no longer waits for its second copy.

**Tests**: `OutcomeTest.PartialReleaseDoesNotStartRetention`,
`OutcomeTest.FlowThatIsReleasedBeforeItsSecondCopyDoesNotBlockTheCoflow`. Scripts:
`tests/reproductions/history/partial_release_expires_other_flows.py`,
`tests/reproductions/retention/retention_before_end.py`,
`tests/reproductions/clients/partial_recv_stops_late_coflow.py`.
