# K914: Of two running daemons with one id, one erases a manifest that the other has reported

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B1, B4. A replaced machine boots and runs its daemon for 2 s. Flows whose `Send` succeeded meanwhile are lost.

**Cause.** The lead alternates between the two incarnations, so both get the list. A list permits a receiver to replace its manifest,
because the lead has discarded all earlier reports. But the lead counted the first daemon's report again when that returned.

**Fix.** If a replaced incarnation returns while a coflow runs, the lead counts no manifest of that host for that coflow until a new
incarnation reports one. K913 protects the commits of the daemon that started later.

A lead cannot tell that a daemon has returned if it has restarted itself, or if the replacement has. After any restart of either host, it
therefore sends the receiver a nonce, and counts its report only once that is echoed. The receiver first commits its manifest again under its
current epoch. Every daemon that had a list was elected before that, so either this commit fails, or it supersedes that daemon's facts and fences it.

A durable record of each receiver's incarnation at the lead was rejected for this. Boot ids have no order, so it needs every incarnation that
ever had a list, and so a commit before the first list of each coflow.

A lead that runs 0.5.0 sends no nonce, and a receiver that does echoes none. A receiver also remembers the absent flows that a list made it
remove, and restores them if that yields the manifest that the success names (K917).

**Cost.** The coflows that run while two daemons share an id complete only after the remaining daemon has restarted. After a restart of the lead or
a receiver, a success takes one more round trip and one more commit, for which that receiver's witnesses must respond.

**Tests.** `DuplicateDaemonTest.ReportOfADaemonDoesNotCountAfterAnotherHasHadTheList` and `DuplicateDaemonTest.AttemptOfAReplacedDaemonIsNotAccepted`,
whose cases all failed without their part of the fix. Scripts in `operations`: `replaced_host_boots_and_erases_manifests`,
`restarted_lead_counts_replaced_daemon`, `replacement_discards_accepted_attempt` and, from the independent, model-run test of the core,
`replacement_loses_accepted_manifest`. The last two assumed that the replaced daemon completes the coflow, and now check whichever attempt is accepted.
