# K2143: One user's many busy connections keep a daemon from serving others

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the data path, by reading the code.

**Symptom** Beside 1,000 busy connections of one uid, 6% to 9% of another host's gathers to that host complete.

**Cause** An iteration takes 64 ready descriptors, so the UDP socket had one turn in 16. And it serves only the first few clients of those 64, so the server's connection usually lost its turn.

**Fix** An iteration with a full list of events also reads the link and the disk's completions. It serves each user's first ready connection even after the time slice. The first change alone left 5% to 19%; with both, all complete.

**Tests** `EmbeddedTest.ReadsDatagramsWhileClientsFillTheListOfEvents`, `ConnectionsOfOneUserShareOneTurnInAnIteration`, and `tests/reproductions/stress/many_busy_clients_starve_the_link.py`.
