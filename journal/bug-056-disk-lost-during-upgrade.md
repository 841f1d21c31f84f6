# K56: A disk that is lost during the upgrade from 0.3.0 is not rebuilt

Status: open

**Found by** the independent, model-run test of operations.

**Symptom.** `Read` stays `outcome_unknown`, although the sender has a copy.

**Cause.** The manifests of 0.3.0 are only on the receiver's disk, and a copy is unreadable without one.

**Fix.** None was attempted. It needs a frame in which holders report the attempts and the manifest digests of
their old copies.

**Cost.** None.

**Tests.** `ReleasedDataDirectoryTest.DiskThatIsLostDuringTheUpgradeIsNotCalledReleased`.
