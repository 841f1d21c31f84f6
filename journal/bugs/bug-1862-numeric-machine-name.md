# K1862: A host whose machine name is a number cannot join

Status: fixed
Severity: other

**Found by** the independent, model-run test of deployment environments.

**Symptom.** The daemon exited with an error about a name that nobody had given it.

**Cause.** The default name had to pass the cluster file's rule.

**Fix.** `DeriveJoinerName` replaces invalid characters, and adds `host-` if needed.

**Tests.** `JoinerNameTest.AnyMachineNameGivesAValidName`. Script: `field/numeric_host_name_blocks_join`.
