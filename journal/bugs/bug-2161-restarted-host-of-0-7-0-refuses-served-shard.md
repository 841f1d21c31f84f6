# K2161: The refusal of a restarted host of 0.7.0 reaches the caller as `kNotFound`

Status: fixed
Severity: wrong answer

**Found by** reading the code after the fix of K2005.

**Symptom.** A daemon of 0.7.0 restarts. Until its process renews the registration, the gathers of an upgraded lead get `kNotFound`.

**Cause.** The lead passed a replica's refusal on unchanged, and only an upgraded replica knows to answer `kUnavailable`.

**Fix.** A refusal of a call by id is `kUnavailable` while the directory lists any replica.

**Tests.** `VersionTest.RefusalOfAnIncarnationWithoutARecordIsNoEvidence`. Script: `operations/shard_is_absent_before_first_renewal` with `--trigger previous_release`.
