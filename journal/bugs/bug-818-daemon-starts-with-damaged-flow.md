# K818: A damaged flow or status in the log no longer stops the daemon's start

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** O17 says that corruption stops the start. The daemon now starts, and fetches the damaged part again. No damaged byte is
delivered.

**Cause.** Recovery verifies only the payloads that are not known to be synced.

**Why it is not fixed.** After a refused start the operator has to move the directory aside, which discards every intact copy too.

**Tests.** `store/daemon_starts_with_damaged_flow` is expected to fail.
