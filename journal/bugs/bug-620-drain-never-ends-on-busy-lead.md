# K620: `drain` never exits with 0 on a host that always leads a gather

Status: fixed
Severity: other

**Found by** a model-run reading of the fix of K243.

**Symptom.** On a busy lead, `coflow drain` ran until its timeout and exited with 11. Release 0.5.0 exits with 0
there.

**Cause.** The command waited for `running_gathers` to be 0, but a draining host still starts gathers.

**Fix.** The daemon reports the start of its oldest gather. The command waits only for the gathers that started before
all other work had ended.

**Cost.** A later gather depends on the stop of the daemon, which waits for it for at most `--drain-timeout-ms`.

**Tests.** `test_drain_ends_although_the_host_always_leads_a_gather`.
