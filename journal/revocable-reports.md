# One condition for reports and receipts

Release 0.7.0 checked each part of a success once: a flow's rack when it was stored, its second copy until the seal, and its receiver's membership
never. Six bugs followed (K1701, K1703, K1704, K1722, K1728 and K1729), each from an input that changed after its check.

## The decision

A flow counts while it is at a listed receiver, and has a confirmed second copy, in another rack if one responds. Each host evaluates the part that it knows.

| Host | Function | What revokes it |
|---|---|---|
| The receiver, until the outcome | `ReceivedCoflow::CanReport` | An absent flow; a holder's restart, loss or silence; a new version of `CopyPlacement` |
| The lead, until its decision | `LedCoflow::IsSynced`, for `complete` and for `late_flows` | The receiver's revocation or restart, or a cluster file without it |
| The receiver, after a success | `ReceiptSender::PostReceipt` | An absent flow, or a pending repair unless the sender has a copy itself |

A revocation uses `revocation_count`, which 0.7.0 already had for damaged flows, so no frame has changed. A status never moves back: a revocation that
arrives after the decision is only a repair.

## Rejected

- **Treating a sealed manifest's flows as first copies.** They may be acknowledged already. A first copy has the coflow's deadline and no guaranteed share, and
  `unrepaired_flows` omits it. So they withhold the report, but stay repairs.
- **Withholding every report during a sweep of the repairer.** Any peer's first contact starts a sweep, whose length grows with the unreleased flows.
- **Checking the racks only at the seal.** A bulk coflow would start its misplaced copies after its last flow, and could miss for that. The version starts them at the heal.
- **A new result in the Receipt for a lost flow.** It needs a capability bit, and restores nothing. A CopyRequest makes the repeated `Send` return the flow.
- **Keeping the flows of a removed lead as orphans** (K1721). They would take 168 h of quota after every true removal. Starting the retention when the coflow can no
  longer run is enough, because no success is later than that.

## Sends that cannot succeed

Any Receipt extended all of a coflow's `Send`s by three times `outcome_timeout`, also one without a result. So a receiver that responded but had no quorum, or any
responding receiver beside a lost one, kept them waiting without end (U44, K1881, K1842). Each `Send` now has its own limit: five times `outcome_timeout` after the
deadline, the final outcome or the call. Its receiver's responses extend that only while the outcome is open, and only until `host_loss_timeout` after the deadline,
because a rebooted lead can wait so long for a clock; a first version without that failed `LostClockTest`. A late coflow has no such limit, so a receiver that has
had no election for three times `outcome_timeout` answers that the outcome is unknown.
The error names the receiver, whether it responds, and what this host knows of its own history.

A `Send` whose receiver has no result 10 s after the success now fails with `outcome_unknown`, and succeeds when it is repeated.

## Other leads on statuses and reads

| Lead | Result |
|---|---|
| A lost notice of `undrain` leaves the rack rule waived | Fixed: a heartbeat requests the state of a draining witness. `RevokedReportTest.LostNoticeOfAnUndoneDrainDoesNotWaiveTheRackRule` |
| A lead with full witnesses announces an uncommitted `admitted` with its miss, and a later incarnation says `demoted` | No job can see both. That miss is announced only after the deadline, and the client drops a demotion that does not certainly precede it (`client/session.cc`) |
| After a restart, a missed coflow gives `outcome_unknown` for flows on the receiver's disk | Nothing shows that they were not released, and no `Send` has succeeded. The manual now says so |
| After a partition, a bulk coflow missed 0.7 s before its deadline | By design: a lead whose receivers are not all synced gives up one commit latency early, at most an eighth of the timeout |
| A `Send` to a receiver without a quorum had not ended after 235 s | Reproduced, and fixed by the limit above. `OverdueSendTest.SendToAReceiverWithoutAQuorumEndsAndSucceedsLater` |
| With the mix `mistakes`, late coflows did not finish after the faults | Seed 77001 left 23 running. Each had a flow whose last `Send` had failed, in 20 of them with `invalid_argument` from the wrong cluster file, and the load had not repeated it |
