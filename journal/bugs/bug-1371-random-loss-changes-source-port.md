# K1371: Random loss makes a host change its source port

Status: fixed
Severity: other

**Found by** `RecoveryTest.RandomLossDoesNotReduceTheDatagramSize`, after an unrelated change had shifted its random numbers. A host warned that a path had delivered 23 probes and the others 26, although all paths lost 5%.

**Cause.** A test of up to 64 rounds ended at the first deficit of three probes, which chance often reaches. Each change also restarted the test and halved the interval until the next.

**Fix.** The required deficit grows from three to six with the probes that the port has delivered. A dead path is left as soon as before. One that loses under a tenth now usually needs several tests.

**Tests.** `RecoveryTest.RandomLossSeldomChangesTheSourcePort`, which had four changes in 100 s.
