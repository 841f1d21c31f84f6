# K914: Of two running daemons with one id, one erases a manifest that the other has reported

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B1, B4. A replaced machine boots and runs its daemon for 2 s. Flows whose `Send` succeeded meanwhile are lost.

**Cause.** The lead alternates between the two incarnations, so both get the list. A list permits a receiver to replace its manifest,
because the lead has discarded all earlier reports. But the lead counted the first daemon's report again when that returned.

**Fix.** If a replaced incarnation returns while a coflow runs, the lead counts no manifest of that host for that coflow until a new
incarnation reports one. K913 protects the commits of the daemon that started later.

A lead cannot tell that a daemon has returned if it has never met it before, as after its own restart.

**Cost.** The coflows that run while two daemons share an id complete only after the remaining daemon has restarted.

**Tests.** `DuplicateDaemonTest.ReportOfADaemonDoesNotCountAfterAnotherHasHadTheList`, which failed without the fix, and
`operations/replaced_host_boots_and_erases_manifests`.
