# K412: A replaced receiver that resumes erases the copy of a flow that it was still receiving

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3, B4 and O5, which the fix of [K403](bug-403-replaced-daemon-misses-running-coflow.md) claims. A receiver is
paused in the transfer of a flow, and another daemon replaces it and completes the coflow. The lead is another host. The first daemon
resumes for 5 s, and the sender erases its copy. All gauges are 0, and one disk loss 35 s later gives `data_loss`. It did so in
5 of 5 runs.

**Cause.** `ReceivedCoflow::CloseSlice` answers the sender of an unfinished flow through `SendFinalReceipt`. With a holding, that posts
the result of `Inventory::MakeReceipt`, which has `is_released`, at once. Only `ReceiptSender` applies `MayHaveSucceededElsewhere`.

**Fix.** The rule of K403 now applies to every Receipt of a holding.

**Cost.** A `Send` to a receiver that knows of the success but has no manifest ends at the sender's timeout, and not at once.

**Tests.** `QuorumTest.ReplacedDaemonDoesNotMissACoflowThatItsReplacementCompleted`, `operations/replaced_host_closes_partial_flow`.
