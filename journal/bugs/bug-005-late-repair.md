# K5: a repair waits up to 30 s for a silent host

Status: fixed

**Found by** the independent check of the promises (`lab/audit`), which exempted these losses.

**Symptom.** Two disk losses 28 s apart lost acknowledged flows.

**Cause.** One timeout decided both when to copy a flow again and when to declare it lost. Only the second needs to be
long.

**Fix.** Copying starts once a host has left its heartbeats unanswered for an eighth of `host_loss_timeout`: 5 to 6 s
after the failure by default, and up to 10 s on a host that monitors over 40 others. A missing flow still counts as lost
only after the whole timeout. Two losses within that time plus the transfer still lose data; two copies cannot prevent
that.

**Cost.** A reboot or a pause of over 5 s now causes the copying that took an outage of 27 s before. The additional
copies stay until the release.

**Tests.** `RebuildTest.SurvivesTwoDiskLossesEightSecondsApart`.
