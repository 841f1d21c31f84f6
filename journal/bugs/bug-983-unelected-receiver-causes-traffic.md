# K983: Idle bulk coflows cause traffic while their receiver waits for its election

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the store and witnesses.

**Symptom.** R3; a regression of K918. With 900 idle coflows, the cluster sent 9,800 datagrams a second instead of 88. After the first fix,
two of four runs still exceeded the limit of 500, with 580 and 632.

**Cause.** The receiver requested each list every 100 ms. The rest does not depend on the election. That receiver is also a witness of the lead, which
then records each deadline again, at doubling intervals, until it has measured that clock's rate. On a busy machine that takes 20 s, and each
record had its own datagrams.

**Fix.** The receiver requests the lists after its election. The records after the first 800 ms are aligned to multiples of 50 ms, and so share
datagrams and commits.

**Cost.** None: a record is at most 50 ms early.

**Tests.** `DuplicateDaemonTest.ReceiverRequestsNoListBeforeItsElection` and `IdleBulkTrafficTest.CorrectionsOfDeadlinesShareDatagrams`, which counted
740 datagrams a second without the alignment. Script: `store/unelected_receiver_polls_flow_lists`.
