# K1861: After `setuid`, dead hosts block an embedded node's sends to live ones

Status: open
Severity: failed queries

**Found by** the independent, model-run test of field conditions.

**Symptom** Behind a strict firewall, 88 of 109 gathers to a live host miss.

**Cause** Datagrams that wait for ARP fill the send buffer, and a new socket cannot bind the port under another uid.

**What remains** Bind spare sockets at the start. No fix has been tried.

**Tests** `tests/reproductions/field/setuid_lets_dead_hosts_block_sends.py`, which is expected to fail.
