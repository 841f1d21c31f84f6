# K1590: The traffic of stored coflows keeps a very slow machine swamped

Status: open
Severity: missed deadlines

**Found by** `search` through 2,000 daemons, on a VM that had eight of them and lost 2.5 of its 4 vCPUs. Two VMs of an earlier run had probably had the same fault.

**Symptom** Under gathers alone, that VM sent 4,000 to 6,000 packets a second, and leads avoided it. With stored coflows it sent 18,000. Two minutes after the last query, with only a shuffle left, it still received 65,000 a second,
and the one host that I checked had not heard from all others, so it had no witnesses and stored nothing. Almost no stored coflow of the fleet was on time, and the shuffle took 198 s, against 23 s on a quiet cluster. It did recover, and no data was lost.

**Cause** Not confirmed, because the kinds of those packets were not recorded. Gathers pay for retries from a budget, and skip a slow host. A stored coflow must reach it, and each of 2,000 hosts repeats its Offers and handshakes
on its own backoff. The run of 60 s repeated 1.1 million Offers. Their sum probably exceeds what such a machine can read, so that few exchanges end.

**Options** None has been built. Retries to a host could use the delay that the shared outlier table has for it. A budget like that of gathers could bound them.

**Workaround** Stop the daemons of such a machine, and move its receivers.

**Tests** None. No run on one machine has reproduced it, and the simulator has no queue that several hosts share.
