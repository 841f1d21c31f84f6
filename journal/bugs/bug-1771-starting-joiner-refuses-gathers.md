# K1771: A starting joiner refuses every gather by host

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** Right after `JoinCluster`, gathers by host failed with `invalid_argument`, and `ListHosts` had one or two hosts.

**Cause.** Only gathers by id waited for the directory.

**Fix.** A gather that names an unknown host waits too, and so does `ListHosts` on a joiner.

**Tests.** `AbsenceTest.GatherByHostWaitsForTheRecordsOfItsHosts`, `JoinerTest.ListsAndCallsTheHostsAsSoonAsItHasJoined`. Script: `operations/starting_joiner_refuses_gathers_by_host`.
