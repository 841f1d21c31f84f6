# K403: A replaced daemon that resumes erases the copies of a coflow that completed at its replacement

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3, B4 and O5, which the fix of [K37](bug-037-replaced-daemon.md) claims. The lead and receiver of a running coflow is paused,
and another daemon replaces it and completes the coflow. After the deadline the first daemon resumes for 5 s. The holder erases
the copy of each flow that this daemon had stored. All gauges are 0, and one disk loss 35 s later gives `data_loss`.

**Cause.** The resumed lead announces a miss without a commit (`LedCoflow::HandleTimeout`, past `GetResumptionEnd`), so its
holding expires. `ReceiptSender` then sends Receipts with `is_released`, which wait for no `ConfirmCurrent` and ignore
`GetFencingError`. Nothing tells the replacement that the copy is gone, until its routine sweep.

**Fix.** A Receipt frees no copy of a coflow that another daemon can have completed: a bulk one without a success,
or a success without a sealed manifest. The holder's heartbeat frees it, after `ConfirmCurrent`. A lead announces an uncommitted
miss only once its voters have confirmed that no other daemon has replaced it; see [A lease for reads](../read-lease.md).

**Cost.** Idle second copies of a missed bulk coflow are freed one heartbeat later.

**Tests.** `QuorumTest.ReplacedDaemonDoesNotMissACoflowThatItsReplacementCompleted`, 
`IsolatedDaemonTest.ReportsNoMissOfACoflowThatItsReplacementHasCompleted`, `operations/replaced_host_misses_running_coflow`.
