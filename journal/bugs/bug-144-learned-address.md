# K144: Peers never return to a configured address

Status: fixed

**Found by** the independent, model-run test of field failures.

**Symptom**: A host stayed unreachable after the source address of its handshake stopped working, as when a NAT entry expires.

**Cause**: An adopted address was reset only when the configured one changed.

**Fix**: After three unanswered Pings, each further one also goes to the configured address, if that differs. The node adopts the
source of the first Pong that has its nonce. Other datagrams keep the adopted address until then, so an outage does not lose a
peer that has moved.

**Cost**: Twice the Pings to such a silent peer.

**Tests**: `AdoptedAddressTest.ConfiguredAddressIsTriedAfterUnansweredPings`,
`UdpLinkTest.ConfiguredAddressIsUsedOnRequestAfterAnAdoption`, `tests/reproductions/field/learned_address_is_never_replaced.py`,
`tests/reproductions/field/idle_host_behind_nat_is_lost.py`.
