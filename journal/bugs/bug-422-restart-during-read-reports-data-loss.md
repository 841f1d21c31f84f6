# K422: a daemon restart during the `Read` of a damaged blob gave a false `data_loss`

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: The `Read` failed, although the second copy was intact.

**Cause**: The client repeated a `Read` whose verification had failed only while it was connected.

**Fix**: It keeps the repetition for the reconnection.

**Cost**: None.

**Tests**: `SessionTest.RepeatsADamagedReadAfterTheReconnection`. The script is
`tests/reproductions/clients/restart_during_read_reports_data_loss.py`.
