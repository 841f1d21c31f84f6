# K1861: After `setuid`, dead hosts block an embedded node's sends to live ones

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of field conditions.

**Symptom** Behind a strict firewall, 88 of 109 gathers to a live host miss.

**Cause** Datagrams that wait for ARP fill the send buffer, and a new socket cannot bind the port under another uid.

**Fix** A node that starts as root binds 32 spare sockets, and uses them in turn once it cannot open another. With the smallest usual buffer, they hold the ARP queues of about 60 dead hosts.

**Cost** 32 descriptors, for `coflowd` too if it runs as root. A job that changes its uid without being root has no spare sockets.

**Tests** `UdpLinkTest.FullSendSocketIsReplacedAfterSetuid`, and `tests/reproductions/field/setuid_lets_dead_hosts_block_sends.py`.
