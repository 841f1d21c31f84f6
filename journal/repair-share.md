# A guaranteed share for repairs

## Problem

A repair was scheduled as demoted bulk: after queries and protected bulk, and in the lowest switch queue.
That suits "at leftover bandwidth", but a port can have none for minutes. The independent check lost
acknowledged data in 2 of 4 runs of `coflow bench --workload mixed --hosts 16 --faults random --seed 9101
--duration-s 20` (processes on one machine). A host had returned with an empty disk while it received a
shuffle. Its 11 small copies got no grant for 4 s, and then their holder failed too. 40,000 simulated seeds
had not found this.

## Options

| Option | Result |
|---|---|
| Demoted bulk | In `RepairTest`, a flow of 30 KB is still missing after 2 s (simulator) |
| Repairs before everything | Not built: rebuilding a full disk would stop every query for minutes |
| Repairs first in the protected lane | Not built: that lane serves one job at a time, so a long repair would take the slice of every shuffle that is behind schedule |
| A deadline for each repair, as for a shuffle | Not built: any fixed timeout is too long for one flow and too short for a disk, and a job that cannot finish is rejected |
| **A tenth of the port is added to the protected share, and repairs lead that lane for their part of each 100 ms** | `RepairTest` passes |

Beyond that share, repairs still precede the bulk that is on schedule. They now use the bulk queues, since
in the lowest one a switch would starve the bytes that the receiver had granted.
