# K56: A disk that is lost during the upgrade from 0.3.0 is not rebuilt

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** `Read` stays `outcome_unknown`, although the sender has a copy.

**Cause.** The manifests of 0.3.0 are only on the receiver's disk, and a copy is unreadable without one.

**Fix.** The reports of K54 also carry the attempts and the digest. A host that has never converted a log collects them, and
writes the manifest once they match. It records the key for good (K301), so no later report undoes a release. A holder does not
ask whether a copy is obsolete before its report is acknowledged.

**Cost.** It needs a copy of every flow that 0.3.0 had written to disk after the success; that release kept the others in memory
only, and a flow that a host sent to itself in another form. If every holder of a coflow had missed its release on 0.3.0, and
the receiver's disk is lost before the upgrade, the coflow returns. The fix ran only in the simulator.

**Tests.** `ConversionTest.LostDiskIsRebuiltFromTheCopiesOfSeveralHolders`,
`ReleasedDataDirectoryTest.DiskThatIsLostDuringTheUpgradeIsRebuiltOrNotCalledReleased`, `.RestoringAHolderDoesNotUndoARelease`.
