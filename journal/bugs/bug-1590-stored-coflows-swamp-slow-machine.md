# K1590: The traffic of stored coflows keeps a very slow machine swamped

Status: fixed
Severity: missed deadlines

**Found by** `search` through 2,000 daemons, on a VM that had eight of them and lost 2.5 of its 4 vCPUs. Two VMs of an earlier run had probably had the same fault.

**Symptom** Under gathers alone, that VM sent 4,000 to 6,000 packets a second, and leads avoided it. With stored coflows it sent 18,000. Two minutes after the last query, with only a shuffle left, it still received 65,000 a second,
and the one host that I checked had not heard from all others, so it had no witnesses and stored nothing. Almost no stored coflow of the fleet was on time, and the shuffle took 198 s, against 23 s on a quiet cluster. It did recover, and no data was lost.

**Cause** The search for witnesses (K1880), and Pings and port probes (K1841).

**Fix** [Bounded probe intervals](../probe-intervals.md). K1951 remains, and the fix has not been measured on separate machines yet.

**Tests** `SlowHostTrafficTest`, and `tests/reproductions/fleet/slow_machine_stalls_shuffle.py`.
