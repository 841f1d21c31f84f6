# K308: In a cluster that runs only gathers, `unreachable_peers` stays 0 during a partition

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O22: in a cluster that runs only gathers, `unreachable_peers` stays 0 during a partition. Host 2 is cut off while host 0 keeps sending it gathers. CoflowPeersUnreachable needs the gauge above 0 on some host in every sample, and `coflow status` prints it as "not answering". With --replica, host 1 is a second replica. With --control, host 2 also holds a copy of a stored flow.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/unreachable_peers_ignores_gathers.py`, expected to fail.
