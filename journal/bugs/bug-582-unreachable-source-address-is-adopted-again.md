# K582: A peer whose source address accepts no datagrams stays unreachable, and `unreachable_peers` is 0

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of gathers, shedding, restarts and memory.

**Symptom.** O26: a host listens on all interfaces, and its source address differs from its configured one. Once a
firewall admits only the configured address, no gather reaches the host (observed for 40 s), although it answers Pings
there. The fix of K144 is incomplete.

**Cause.** After a Ping to the configured address, `Peers::HandlePong` adopts the source of the Pong, which is the
unreachable address again, and not the address at which the Ping arrived. The Pong also makes the peer count as
reachable.

**Fix.** The Ping to the configured address has the complement of the nonce. A Pong with that value restores the
configured address.

**Cost.** None known.

**Tests.** `AdoptedAddressTest.ResponseToTheConfiguredAddressRestoresIt`. Script: `gather/unreachable_source_address_is_adopted_again`.
