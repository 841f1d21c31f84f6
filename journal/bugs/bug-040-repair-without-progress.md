# K40: a rebuild never ends behind a one-way partition

Status: fixed

**Found by** the independent, model-run test of field failures.

**Symptom.** Copies waited for ever for a host that could send but not receive.

**Cause.** Any datagram from the destination counted as liveness. Mirrors and handovers used the same check.

**Fix.** `CopySender` refuses the copies to a destination once none has made progress for a quarter of
`host_loss_timeout`. Progress is a grant of new bytes, a confirmation, or a repeated grant of bytes that this host
itself delays. It is measured for each destination, because its copies take turns, and the copies that follow stalled
ones fail at once. A receiver also offers all its flows again in a slow routine sweep, so that any missed event is
repaired.

**Cost.** A copy that waits 7.5 s at a busy destination moves to another. The sweep sends at most 160 offers a second,
with 5 minutes between sweeps, while a host has unreleased flows. Release 0.5.0 promised that such a coflow causes no
traffic of its own. Without the sweep, the second copy depends on every loss being reported, and a holder drops that report
while its cluster file omits the receiver, so the sweep stays.

**Tests.** `RebuildTest.AnotherHostTakesTheCopyIfATransferMakesNoProgress`, `RebuildTest.RoutineSweep*`,
`tests/reproductions/field/one_way_partition_blocks_rebuild.py`.
