# K2144: One user's local requests make a host plan with too low a rate for the others

Status: open
Severity: failed queries

**Found by** the reproduction of [K2143](bug-2143-many-busy-connections-starve-others.md).

**Symptom** While one uid saturates a daemon with requests that send no datagram, a quarter of another user's gathers to that host complete. They need 10 MB a second.

**Cause** `CpuMeter` divides all of a saturated loop's time by the datagrams that it has handled. So the ports plan with 14 MB a second, although the link's time slice would carry far more.

**What remains** The time for other work should count only up to the link's own. The runtime cannot tell them apart, because `Poll` does much of both. No fix has been tried.

**Tests** `tests/reproductions/stress/busy_clients_lower_planned_capacity.py`, which is expected to fail.
