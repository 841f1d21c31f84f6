# K1752: `drain --rack` omits a host of the rack if its own host has missed a reload

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's procedures.

**Symptom.** The command exited with 0, although a relabelled host had an unreleased flow.

**Cause.** It trusted the local labels.

**Fix.** Before it starts and before it ends, it compares the digest of the labels with that of every listed host that responds, and exits with 8 if one differs. Asking only the rack's hosts would miss a host that alone has reloaded.

**Cost.** Two probes of each host, and 2 s each time if one is silent.

**Tests.** `CliRackTest.DrainFailsUntilEveryHostHasTheSameLabels`. Script: `operations/rack_drain_ignores_differing_labels`.
