# K313: Local or recomputable flows in memory blocked every `Send` of their host

Status: fixed
Severity: other

**Found by** the independent, model-run check of clients' histories.

**Symptom**: After 4 GiB of such flows, all users got `resource_exhausted`, so the coflow could never complete.

**Cause**: A source left memory only at the moment when its sender finished its second copy. These flows have no such
copy.

**Fix**: While memory is short, the sender visits its flows every 50 ms. A local flow takes the bytes that this host has
stored as its receiver. A recomputable flow gets a copy that lasts as long as its `Send`.

**Cost**: Above 8 times `memory_quota_bytes`, recomputable flows are written to the sender's disk.

**Tests**: `SenderMemoryTest.LocalFlowsDoNotBlockLaterSends`,
`SenderMemoryTest.RecomputableFlowsAreSentAgainFromTheDisk`;
`tests/reproductions/history/local_flows_block_all_sends.py`.
