# K38: Flows kept one copy while their receiver had no usable disk

Status: fixed

**Found by** the independent, model-run test of retention
(`tests/reproductions/retention/failed_receiver_disk.py`).

**Symptom** A receiver ran on after its directory was deleted. No holder made a mirror, and the loss of the
holder's disk 90 s later lost the flows.

**Cause** Only silence started a mirror, and any datagram ended it.

**Fix** That of [K30](bug-030-failed-holder-disk.md). Such a receiver, like one without a store, also answers
a list of held copies with `needs_mirror`. So does one whose disk is too small for its flows (`--fault full-disk`); see
[K223](bug-223-receiver-cannot-repair.md).

**Cost** As K30.

**Tests** `FailedDiskTest`, for host 0, and `RebuildTest.HolderMirrorsTheFlowsThatTheirReceiverCannotStore`.
