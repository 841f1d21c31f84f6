# K220: a destination's checksum failure erases the source's copy

Status: fixed
Severity: lost data

**Found by** a model's review of the code, and confirmed in the simulator.

**Symptom.** After a CopyResult with `corrupt`, the holder erased its intact last copy, and a mirror counted it as
mirrored. A delayed result had the same effect.

**Cause.** The holder believed the destination, whose own memory or disk can be at fault.

**Fix.** The result only makes the holder verify its copy (K46). A mirror treats it as a refusal.

**Cost.** The copy is not offered for up to a second.

**Tests.** `DamagedCopyTest.CorruptionAtTheDestinationDoesNotEraseTheSource`.
