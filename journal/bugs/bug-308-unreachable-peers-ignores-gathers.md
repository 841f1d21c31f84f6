# K308: In a cluster that runs only gathers, `unreachable_peers` stays 0 during a partition

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O22: in a cluster that runs only gathers, `unreachable_peers` stays 0 during a partition. Host 2 is cut off while host 0 keeps sending it gathers. CoflowPeersUnreachable needs the gauge above 0 on some host in every sample, and `coflow status` prints it as "not answering". With --replica, host 1 is a second replica. With --control, host 2 also holds a copy of a stored flow.

**Cause.** The gauge counted only the peers for which a retransmission was waiting, and gathers have none.

**Fix.** It also counts a peer that has left three Pings over at least a second unanswered, until `host_loss_timeout`
after the last. A replica that loses a hedge and has sent nothing gets a Ping.

**Cost.** At most five Pings a second to such a replica.

**Tests.** `UnreachablePeerTest`, `tests/reproductions/operations/unreachable_peers_ignores_gathers.py`.
