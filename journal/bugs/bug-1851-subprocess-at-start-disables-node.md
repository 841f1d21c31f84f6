# K1851: An embedded node that starts beside a subprocess never receives a datagram

Status: fixed
Severity: hang

**Found by** the independent, model-run test of field conditions.

**Symptom** About one start in 50 succeeds, and then misses every gather.

**Cause** The start closed the port's first socket, and relied on the next one taking its index. A child process held it until its `exec`, and the kernel then gave that index to the send socket.

**Fix** The first socket stays, as the receive socket.

**Tests** `UdpSocketStartTest.ReceivesAlthoughAChildHeldItsDescriptorsDuringTheStart`, and `tests/reproductions/field/subprocess_at_start_disables_embedded_node.py`.
