# K988: Of two hosts, one whose cluster file omits the other can lose flows and releases

Status: open
Severity: lost data

**Found by** the simulator's campaign at commit e080d01d.

**Symptom.** In `durability` seed 76236644, that host acknowledges a flow and loses it with its disk. In 76366734, its release is undone
when the file is corrected.

**Cause.** By the traces, it commits alone, as a cluster of one host. No fix was tried.

**Tests.** `status/omitted_peer_of_two_hosts` is expected to fail.
