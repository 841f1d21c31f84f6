# K1873: After a host is lost in a Dask shuffle, healthy hosts cannot drain, and hold deleted files

Status: fixed
Severity: other

**Found by** the independent, model-run test of everyday use.

**Symptom.** Every `Send` has failed, but `coflow drain` exits with 11, and the daemon holds the deleted sources for an hour.

**Cause.** With `finish_late`, a flow went on without its job after its `Send` had failed with `outcome_unknown`.

**Fix.** The flow ends with its `Send`. Its synced copy stays.

**Cost.** The job must repeat that `Send`, as the manual has always said.

**Tests.** `OverdueSendTest.FailedSendOfALateCoflowDoesNotDelayADrain`, `operations/ended_send_to_lost_lead_blocks_drain`.
