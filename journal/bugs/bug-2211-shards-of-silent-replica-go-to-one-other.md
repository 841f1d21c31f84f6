# K2211: The shards of a silent replica all go to one other replica

Status: fixed
Severity: missed deadlines

**Found by** a reading of the fix of [K1871](bug-1871-gather-sends-all-shards-to-one-replica.md), and then shown in the simulator.

**Symptom** Twelve shards have the same three replicas, and one is dead. The others get 8 and 4 calls, or 12 and none if the dead one is preferred.

**Cause** Shards were spread once, before any replica's health was looked at. The selector then gave all turns of a skipped host to the same other one, and so did failovers.

**Fix** A gather counts its calls on each host. Every choice, also of a hedge or a failover, goes to the least used candidate that is as healthy as the selector's.

**Tests** `GatherTest.ShardsOfASilentReplicaAreSpreadOverTheOthers`.
