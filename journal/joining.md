# Joining without a cluster file

**Problem.** A new aggregator missed every query until all shard hosts had reloaded the cluster file: about 4,000 operations on 2,000 hosts.

**Joiners are not in `Membership`.** The stored layers count its hosts in witness searches, `CopySearch` and erasures, in about 60 places. Marking joiners in it would have needed an exception in each.
Instead the peer and gather layers ask `NodeServices::MayBePeer`, and the node drops a joiner's stored frames.

**The id comes before the node.** The envelope's nonce has the destination's id, which a joiner does not know. So it first sends a join request from a plain socket, with 65535 as both ids.
Ids follow a hash of the address, so a restart replaces its own record. A seed remembers its offers for 10 s. Seeds do not coordinate, which would need a quorum, so conflicts are resolved afterwards.

**A conflict replaces the node.** The id is in the options of every layer. The later joiner builds a new `Node` with a new boot id on the same socket, and its jobs see a restart.
A gather's key derives from the lead's boot id, so a reply that reaches the other joiner matches no gather there.

**A wrong key gets an answer.** Without one it would look like an unreachable seed. The answer is an empty datagram that the joiner cannot authenticate.

**Handshakes are on demand.** A listed host shakes hands with all others at its start. A joiner does so only with the hosts of a service that it calls, at 32 a millisecond, because
a lead avoids hosts that it has never heard. A relay and its target shake hands at their first request. Their share of the CPU time was not measured; the
[benchmark](../lab/benchmarks/directory/README.md) has the time until a new aggregator works.

## Wrong guesses

- **Two joiners with one id would hear of each other through their digests.** They have the same successors, and displace each other's verification there, so every digest was dropped as a possible replay.
  In 9 of 598 seeded runs both kept the id. A host now sends its stored record to any joiner whose verified boot id differs from that record's.
- **A reserved range needs no check.** Release 0.6.0 allows listed ids up to 65534; see [K1270](bugs/bug-1270-joiner-takes-listed-id.md).
