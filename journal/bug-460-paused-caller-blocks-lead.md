# K460: One suspended job with unread replies stops the gathers of every other user of its host

Status: open

Severity: other

**Found by** the independent, model-run test of the gather fixes.

**Symptom**: A job with 600 running gathers of 300 KB gets `SIGSTOP`. Until their deadline, 60 s later, another user's
gathers to an idle host miss without a request being sent, and are then shed. The port is idle. This breaks R8 and R9.
The daemon of 0.5.0 passes.

**Cause**: The fix of K72 pauses a slow client's gathers (`Gather::IsPaused`), but `Gather::ComputePortNeed` keeps them
in the port's plan. 256 of them fill `max_planned_count`, so `GatherLead::ActivateGathers` starts no other gather.

**Tests**: `gather/paused_caller_blocks_lead`.
