# K427: a relative socket path never reconnected if the job could not search a parent directory

Status: fixed

Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom**: `ListHosts` failed with `Permission denied`, and the client stayed disconnected after a daemon restart.

**Cause**: The fix of K175 used the absolute path for every connection but the first.

**Fix**: The client keeps a descriptor of the working directory, and connects through it if the absolute path is
refused.

**Cost**: One descriptor for a client with a relative path.

**Tests**: `test_relative_socket_path_works_below_a_private_directory`. The script is
`tests/reproductions/clients/relative_socket_below_private_directory.py`.
