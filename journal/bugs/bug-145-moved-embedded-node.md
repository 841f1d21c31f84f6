# K145: A node that moves during a partition is never found

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols.

**Symptom**: An embedded node that restarted at a new address during a partition stayed unreachable.

**Cause**: Its handshakes stopped after about 1 s, and its peers knew only the old address.

**Fix**: Handshakes continue until each peer has responded. The pause between two rounds doubles up to 4 s. They do not count
for `unreachable_peers`, because a listed host may never start.

**Cost**: Up to one Ping, and one look-up of its name, in 4 s for each host that has not responded since the node's start.

**Tests**: `AddressRecoveryTest.HandshakesContinueUntilThePeerResponds`, `tests/reproductions/wire/moved_host_is_never_found.py`.
