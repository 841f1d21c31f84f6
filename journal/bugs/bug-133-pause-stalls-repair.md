# K133: a pause of the holder stalls a repair at each lost datagram

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** After a pause of 8 s, each loss cost 24 s.

**Cause.** The receiver took the pause for queueing at the sender, and the limit of the resulting timeout was a share of
the coflow's, which is 24 h for a repair.

**Fix.** That timeout is at most 500 ms, for every bulk transfer.

**Cost.** A flow that waits longer at its sender is probed twice a second.

**Tests.** `StalledTransferTest.RepairRecoversFromLossSoonAfterAPauseOfTheHolder`,
`tests/reproductions/retention/pause_stalls_repair.py`.
