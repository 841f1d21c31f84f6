# K32: A receiver that reboots during an outage deletes flows before their retention ends

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/retention`.

**Symptom.** S3, B4: a receiver that reboots during an outage deletes flows before their retention ends. Five hosts with default settings, and no disk is lost. Host 4 sends flows to host 0 in a coflow with a retention of 80 s. Host 0 reboots at the start of an outage of 40 s. (A time namespace gives its daemon a new monotonic clock, as a reboot does.) About 45 s after the completion, host 0 reads. --fault witnesses The daemons of hosts 1 and 2 are stopped during the outage (the default). --fault network All datagrams are dropped. This fails only if no deputy is elected first. With --control, there is no outage. With --same-clock, only the daemon of host 0 restarts.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/retention/reboot_shortens_retention.py`, expected to fail.
