# K1744: `drain --rack` exits with 0 while the rack's joiners still serve

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** A joiner of the rack kept running calls. On a joiner, the command knew no rack.

**Cause.** It selected hosts only from the cluster file.

**Fix.** `drain` and `undrain` add the directory's joiners, and the drain selects again before it ends. A joiner takes the listed hosts from the directory, and checks by their digest of the labels that none is missing.

**Tests.** `CliRackTest.DrainIncludesTheJoinersAndRunsOnOne`. Script: `operations/rack_drain_skips_joiners`.
