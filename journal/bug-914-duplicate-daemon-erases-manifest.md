# K914: Of two running daemons with one id, one erases a manifest that the other has reported

Status: partly fixed
Severity: lost data
Remaining: A flow is still lost if the replacement has stored another attempt of it, the lead restarts, and the replaced daemon then completes the coflow.

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** B1, B4. A replaced machine boots and runs its daemon for 2 s. Flows whose `Send` succeeded meanwhile are lost.

**Cause.** The lead alternates between the two incarnations, so both get the list. A list permits a receiver to replace its manifest,
because the lead has discarded all earlier reports. But the lead counted the first daemon's report again when that returned.

**Fix.** If a replaced incarnation returns while a coflow runs, the lead counts no manifest of that host for that coflow until a new
incarnation reports one. K913 protects the commits of the daemon that started later.

A lead that has restarted cannot tell that a daemon has returned, but its success names the manifest (K917). A receiver therefore remembers
the absent flows that a list made it remove, and restores them if that yields the accepted manifest. A durable record of each receiver's
incarnation at the lead would cover the rest, and was not tried.

**Cost.** The coflows that run while two daemons share an id complete only after the remaining daemon has restarted.

**Tests.** `DuplicateDaemonTest.ReportOfADaemonDoesNotCountAfterAnotherHasHadTheList`, whose two cases each failed without their part of the
fix. K918 made its first scenario impossible, so it was rewritten before that check. Scripts:
`operations/replaced_host_boots_and_erases_manifests` and `operations/restarted_lead_counts_replaced_daemon`.
`operations/replacement_discards_accepted_attempt` is expected to fail.
