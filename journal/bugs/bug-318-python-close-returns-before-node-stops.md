# K318: Python's `close` could return while the embedded node still ran

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients.

**Symptom**: A restart of the node failed, because its port and lock were in use.

**Cause**: The node stopped with the last reference to the client, which another thread could hold.

**Fix**: `close` stops the node itself.

**Cost**: None.

**Tests**: `test_close_stops_an_embedded_node_that_has_another_reference`. The script is
`tests/reproductions/clients/python_close_returns_before_node_stops.py`.
