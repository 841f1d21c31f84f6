# K779: After one transient read error, every restart reports intact bytes as damaged

Status: fixed
Severity: other

**Found by** the independent, model-run tests as a lead, and then shown in the simulator.

**Symptom.** At each start, a holder raises `copies_damaged` and logs a warning, and a receiver counts its flow as missing until it has verified or fetched it.

**Cause.** The log marks bytes that have failed a check, and only their replacement ended that mark.

**Fix.** A check that finds them intact logs a record that ends it too.

**Cost.** A new record type, 19.

**Tests.** `DamagedCopyTest.RestartDoesNotSuspectBytesThatHaveProvedIntact` fails without the fix.
