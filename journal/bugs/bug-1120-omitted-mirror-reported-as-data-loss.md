# K1120: A receiver whose cluster file omits the host of a mirror reports `data_loss`

Status: fixed
Severity: wrong answer

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** A receiver and a holder lose their disks in turn, and the holder's mirror is the last copy. The receiver's cluster file omits that host. `Read` fails with `data_loss`, and succeeds once the file is corrected.

**Cause.** The search asked only the listed hosts, and the manifest names only the first holder.

**Fix.** An acknowledgement of the search has a digest of the ids that its host lists or declares removed. One with another digest does not count, so `Read` fails with `unavailable` until the files agree.
A list of the ids would name the omitted host, but need not fit in a datagram. A host that every file omits cannot be found, and 0.6.0 sends no digest.

**Tests.** `LostCopyTest.FlowIsNotLostWhileTheClusterFileOmitsItsMirror`.
