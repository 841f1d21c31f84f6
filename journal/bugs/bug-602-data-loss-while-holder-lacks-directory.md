# K602: `Read` reports `data_loss` while the flow's holder runs without its data directory

Status: fixed
Severity: wrong answer

**Found by** a model's review of repairs, and reproduced in the simulator.

**Symptom.** The receiver has lost its disk. `Read` fails with `data_loss`, and `flows_lost` counts the flow, although the holder's directory has it.

**Cause.** A node without a store answered a CopyRequest with `kAbsent`, so the receiver deleted it as the holder.

**Fix.** It answers `kRefused`. The receiver keeps the holder and searches the other hosts, and `Read` fails with `unavailable`, which names the holder.

**Cost.** If the directory is gone, the loss is reported only once that host runs with an empty one, or is removed.

**Tests.** `QuorumTest.FlowIsNotLostWhileItsHolderRunsWithoutItsDataDirectory`.

The repeated `kRefused` cannot restart the search: `CopySearch::Start` does nothing while a search is current, and only new damage, a
restart or a reload ends that. `QuorumTest.HolderWithoutItsDataDirectoryCausesOnlyOneSearch` checks it for 10 minutes.
