# K1232: After `recover`, a replaced daemon that has kept running returns a flow that its replacement has released

Status: open
Severity: wrong answer

**Found by** reading the fix of [K1010](bug-1010-replaced-daemon-returns-released-flow.md), and reproduced on real daemons by a model-run review.

**Symptom.** Of five hosts, host 0 is paused and its spare is down. A daemon on an empty disk replaces host 0, and a job releases a flow there. That daemon and the three witnesses are then lost, and the first daemon resumes.
Its `Read` fails correctly, and names `coflow recover`. After that command, without `--assume-current`, `Read` delivers the released flow.

**Cause.** `recover` takes the table of a daemon that has caught up for current, and quarantines nothing, unless a responding host knows of a replacement (`HistoryCommands::IsTableCurrent`).
Without a quorum, the absence of such a host is no evidence.

**Avoidance.** If another daemon may have run with the host's id, restart the first one with an empty directory before `recover`.

**Tests.** Script: `operations/recovered_replaced_daemon_returns_released_flow`, expected to fail.
