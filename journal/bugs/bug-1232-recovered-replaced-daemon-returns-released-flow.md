# K1232: After `recover`, a replaced daemon that has kept running returns a flow that its replacement has released

Status: fixed
Severity: wrong answer

**Found by** reading the fix of [K1010](bug-1010-replaced-daemon-returns-released-flow.md), and reproduced on real daemons by a model-run review.

**Symptom.** Of five hosts, host 0 is paused and its spare is down. A daemon on an empty disk replaces host 0, and a job releases a flow there. That daemon and the three witnesses are then lost, and the first daemon resumes.
Its `Read` fails correctly, and names `coflow recover`. After that command, without `--assume-current`, `Read` delivers the released flow.

**Cause.** `recover` took the table of a daemon that had caught up for current, and quarantined nothing, unless a responding host knew of a replacement (`HistoryCommands::IsTableCurrent`).
Without a quorum, the absence of such a host is no evidence.

**Fix.** Such a daemon refuses `recover`, unless its set has no witness and so elects no other daemon. The error asks for a restart, after which `recover` quarantines the flows.
`--assume-current` still works without a restart. The error does not suggest it, because it also ends the quarantine of an earlier recovery.
A quarantine without a restart was not built: the daemon would also have to end its running coflows and reload its holdings, which a restart already does.

**Tests.** `DuplicateDaemonTest.ReplacedDaemonWithoutAQuorumRecoversOnlyWithAQuarantine`. Script: `operations/recovered_replaced_daemon_returns_released_flow`.
