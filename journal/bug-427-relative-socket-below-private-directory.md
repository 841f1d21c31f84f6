# K427: A relative socket path never reconnects if the job cannot search a parent directory

Status: open
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** A21: a job that runs as another user, as under `sudo -u`, connects to a socket in its working directory.
`ListHosts` then fails with `Permission denied`, and after a daemon restart the client never reconnects. 0.5.0 passes.

**Cause.** The fix of K175 uses the relative path for the first connection, and `std::filesystem::absolute` of it for
all later ones. A descriptor of the working directory would serve both cases.

**Tests.** `clients/relative_socket_below_private_directory`, expected to fail.
