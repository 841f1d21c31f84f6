# K2030: Datagrams are reordered when the I/O threads stop receiving

Status: fixed
Severity: low

**Found by** repeating `BusyLinkTest.HandOffsKeepOrderAndLoseNothing` on a loaded machine, where it failed 5 times in 120.

**Symptom** Up to 60 datagrams of one peer overtake earlier ones. That can cost a needless resend, and no data.

**Cause** The link checked that the partitions were empty, and then steered the traffic back to the main socket. Datagrams that arrived in between waited for a thread, while the loop read later ones itself.

**Fix** After the change, the loop empties the partitions once, and delivers those datagrams first.

**Tests** That test, which then passed 450 times under the same load.
