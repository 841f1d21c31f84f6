# K117: A restart of a lead among 300 hosts split the priority of its query for 410 ms

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: The split grew with the cluster.

**Cause**: Each host demotes a coflow that cannot resume when the restarted lead greets it, and the lead greets 500
hosts a second after the first 64.

**Fix**: In a larger cluster, a receiver of such a coflow pings a lead that has been silent for 100 ms. It then relays
the demotion to its senders.

**Cost**: Ten Pings a second from each receiver to the lead, while such a coflow waits for flows from other hosts than
the lead.

**Tests**: `LeadPriorityTest.RestartInALargeClusterDemotesEverySenderOfAQuery`;
`tests/reproductions/status/large_cluster_priority_split.py`.
