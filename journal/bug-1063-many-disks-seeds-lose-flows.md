# K1063: Two seeds of `many-disks` report lost data

Status: open
Severity: lost data, unless the checker is wrong

**Found by** the campaign at commit 21b29b59, in 2 of 1,250 seeds.

**Symptom.** In seed 400204 a daemon erases the last copy of an acknowledged flow of coflow 43 (`P1/erased-data`). In seed 400945 a `Read` of the acknowledged
coflow 33 fails (`P1/lost-data`). Seed 304093 reported the same at commit 3102ee38.

**Cause.** Undiagnosed. Seed 401085 of `durability`, in which single disk faults needed an operator, is undiagnosed too.

**Tests.** Script: `status/many_disks_seeds_lose_flows`.
