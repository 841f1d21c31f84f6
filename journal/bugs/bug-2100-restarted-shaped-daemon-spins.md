# K2100: A daemon with shaping can spin after a restart under traffic

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core. It is a regression of the second socket, so no release has it.

**Symptom** A daemon with `[shaping]` starts while datagrams arrive at its port. It then takes a whole CPU until it exits, even when idle.
With the gathers of three peers on a busy machine, 3 of 143 restarts left a datagram in that socket. `coflow cluster up` and `coflow bench` enable shaping by default.

**Cause** `UdpSocket::Configure` binds the query socket before it attaches the port's filter, and meanwhile the kernel distributes datagrams by their hash.
`UdpLink::Attach` adds that socket to the level-triggered epoll set, but `ShapedLink::Receive` never reads it.

**Fix** The shaped link reads that socket when it is readable. The filter cannot come first, because the kernel accepts it only once a second socket shares the port.

**Tests** `ShapedLinkTest.ReadsADatagramThatReachedTheQuerySocket`. Script: `gather/restarted_shaped_daemon_spins`.
