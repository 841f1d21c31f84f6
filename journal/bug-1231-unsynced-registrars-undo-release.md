# K1231: A `recover` of two histories waits for only one list of registrars, so a disk loss can undo a release

Status: open
Severity: wrong answer

**Found by** reading the design of the [registrars](registrars.md#what-remains), and reproduced on real daemons by a model-run review.

**Symptom.** Host 0 has one history on hosts 1 to 3, and after a wrong cluster file a second on hosts 4 to 6. Hosts 1 to 3 respond to the search of `coflow recover`, and are partitioned a second later.
The command succeeds, and a job releases a flow of the first history. Host 0 loses its disk, and only hosts 1 to 3 respond. `Read` delivers the released flow with the status `complete`.

**Cause.** `HistoryCommands::CheckRecovery` requires responses from half of each list, but `StartHistory` passes only the last list to the new set, so nothing waits until the others have stored it.
The random ids of the histories decide which list that is. The two sides of a joint set take the same path; that case was not reproduced.

**Avoidance.** Before a host that was recovered starts with another directory, start the witnesses that its `recover` has printed.

**Tests.** Script: `history/unsynced_registrars_undo_release`, expected to fail. It tries up to eight clusters, so it misses the bug in one of 256 runs.
