# K813: Of two hosts, the survivor completes no stored coflow until the other returns or `coflow recover` is run

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** O4 says that the loss of one host needs no action.

**Cause.** Silence no longer lowers a quorum.

**Why it is not fixed.** The survivor could commit only to its own disk. In 0.5.0, the loss of that disk then lost manifests and undid
releases. An error is the lesser fault. With a new second host or `allow_single_copy`, `coflow recover` ends it. On a running survivor it needs `--assume-current`, and quarantines nothing.

**Tests.** `DirectoryVoteTest.RunningHostRecoversWithoutAQuarantine` shows the remedy. `store/survivor_of_two_hosts_completes_nothing` is expected to fail.
