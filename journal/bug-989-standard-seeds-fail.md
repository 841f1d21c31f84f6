# K989: Three seeds of the standard campaign show a split of 336 ms, a leaked table entry and a miss on a healed cluster

Status: open
Severity: other

**Found by** the simulator's campaign at commit e080d01d.

**Symptom.** The seeds are 76524449, 76392669 and 76463823. They are undiagnosed, so one that passes at a later commit proves no fix.

**Tests.** `status/standard_seeds_fail` is expected to fail.
