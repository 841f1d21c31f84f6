# K1922: While a replaced daemon runs, the flows of its lost replacement get no second copy

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Promises S3, S4 and B4. A paused receiver is replaced, the replacement receives a flow and is lost with its disk, and the first daemon
resumes. The flow keeps one copy, and its holder's `unrepaired_flows` is 0.

**Cause.** The replaced daemon responds to heartbeats, but never fetches the flows of its replacement. It requested a mirror only before its catch-up
or after a write error.

**Fix.** A daemon that has resigned requests mirrors, and frees no surplus copy. It must reach its witnesses to learn that it is replaced.

**Tests.** `DuplicateDaemonTest.ReplacedDaemonGetsTheFlowsOfItsLostReplacementMirrored`, `operations/resumed_replaced_daemon_stops_repair`.
