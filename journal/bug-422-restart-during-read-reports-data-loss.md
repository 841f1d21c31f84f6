# K422: A daemon restart during the `Read` of a damaged blob gives a false `data_loss`

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A21, S6: the receiver's blob is damaged, and its daemon is down when the job's verification ends. The
`Read` fails with `data_loss`, although the second copy is intact and a second `Read` returns it.

**Cause.** `ClientSession::RepeatFailedRead` gives up if `is_connected_` is false, instead of setting `verify_storage`
and leaving the request for the reconnection.

**Tests.** `clients/restart_during_read_reports_data_loss`, expected to fail.
