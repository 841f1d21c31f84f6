# K1230: A `recover` that finds only an outdated list of registrars lets a second disk loss undo a release

Status: open
Severity: wrong answer

**Found by** reading the design of the [registrars](registrars.md#what-remains), and reproduced on real daemons by a model-run review.

**Symptom.** Four of nine hosts stop, and host 0 removes them from its witness set. Host 0 loses its disk, and only those four respond. `coflow recover` succeeds, and a job releases a flow.
Host 0 loses its disk again, and only the other four respond. `Read` delivers the released flow with the status `complete`. No cluster file changes, and no disk is rolled back.

**Cause.** A running owner drops silent registrars freely, so the old list of eight and the current list of four have disjoint quorums. The recovery tells half of the old list and half of the first 13 candidates,
none of which is in the current list. The next directory hears the whole current list, and resumes the superseded history.

**Design, not built.** A later set exists only if a write quorum of the found set's voters has stored a change. So on a directory that the set does not name, `HistoryCommands::CheckRecovery` can refuse while the voters
that are silent and not in `removed_host_ids` are a write quorum of either side, and name them. In the script those are four of seven. The price is that a host of three that has lost its disk
needs the other two, or their removal, even for `recover`; `RecoverResumesAHostThatInitRefuses`, the Python test of `/health` and the simulator's operator rely on the present rule.
That check misses a change whose voters have since lost their disks, and a first recovered set, which has no voters. Covering those needs a response from, or the removal of, every listed host.
Requiring more than half of the candidates would only pass the script, because a list can shrink again, from four hosts to two.

**Avoidance.** Before a host that was recovered starts with another directory, start the hosts that responded to that `recover`.

**Tests.** Script: `history/outdated_registrars_undo_release`, expected to fail.
