# K1922: While a replaced daemon runs, the flows of its lost replacement get no second copy

Status: open
Severity: lost data

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** A receiver's daemon is paused, and the operator replaces the host with one that has its id and an empty disk. The replacement receives a flow, and is then lost with its disk. The first daemon resumes
within the repair delay, and refuses stored coflows because it has been replaced. After 40 s the flow still has only its holder's copy, and that host's `unrepaired_flows` is 0. When the holder loses its disk too,
`Read` gives `data_loss`. If the first daemon stays paused, the holder mirrors the flow, and it survives. This breaks S3, S4 and B4.

The replaced daemon's `lagging_witnesses` is 3 meanwhile, and `coflow doctor` fails there. A mirror that exists before the daemon resumes is kept (`--resume-delay 20`).

**Cause.** The replaced daemon responds to the holder's heartbeats, so the holder does not count the receiver as lost. `StoredCoflows::NeedsMirror` (`src/core/retention/stored_copy_frames.cc`) requests a mirror only before the
catch-up or after a write error. A fenced daemon has caught up once and can write, but will never fetch the flows of its replacement. K1724 is another gap in that function.

**Tests.** Script: `operations/resumed_replaced_daemon_stops_repair`, expected to fail. It was broken in 3 of 3 runs, and its control held in 3 of 3.
