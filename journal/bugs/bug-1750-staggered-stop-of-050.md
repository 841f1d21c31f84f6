# K1750: After a clean stop of 0.5.0 and an upgrade, intact disks count as replaced

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Promises O12 and D1. Two of six hosts of 0.5.0 stop 5 s before the others. After the upgrade, a host reports that its two new witnesses
have other data directories.

**Cause.** Release 0.5.0 saved a new witness's watermark 5 s late, and not at a stop. Without a recorded directory, a witness without a watermark
counts as emptied.

**Fix.** The first start on a log of format 4 gives each replica that its set names as a witness an initial watermark, which shows no erasure.

**Cost.** A witness whose emptied disk 0.5.0 was still filling at its stop counts too, as it did in 0.5.0. No record tells the two cases apart.

**Tests.** `ConversionTest.WitnessOfFormat4NeedsNoWatermark`, `operations/staggered_stop_of_050_needs_recovery`.
