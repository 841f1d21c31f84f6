# Where an overloaded CPU's time goes

**Problem.** Gathers kept only 33% to 81% of the capacity when a CPU or the caller's callbacks were offered 5 to 10 times as much. I suspected
the cost of the shed gathers. `overload_bench --counters --timeline` and `perf` showed that it is small, and found four other causes.
Unless stated, figures are single runs of processes on one busy VM, with the controller before its [rewrite](shedding.md).

| Scenario | CPU time of an on-time query in a closed loop | Under overload |
|---|---|---|
| `receiver-cpu`, gathers | 450 to 540 us | 610 us at 10 times, with 6.6 shed gathers for each |
| `shared-cpu` | 880 to 1,090 us | 1,430 us at 2 times; a quarter of the calls were cancelled |
| `every-cpu`, gathers | 9.2, 6.9 and 4.7 ms with 3, 10 and 32 callers | 8.6 ms at 2 times |
| `every-cpu`, stored | 23 ms | 34 ms at 2 times |

## Callbacks of expired gathers

The library ran the reply callbacks of gathers that had long expired, so after a surge the caller's thread needed 900 ms to catch up. No reply
callback now starts after the deadline. The delay that the lead adds to its samples was measured when a batch was read, and now also when its
callback returns. Together these took `callback` from 55% to 87% at 2 times, and from 34% to 46% at 10 times.

## Small grants on a slow CPU

Replies that wait in a slow lead's socket still count against the window that protects its switch port. A full window made grants small,
and each small grant needs a second one: `receiver-cpu` sent 4.5 second grants for each gather at 2 times, and none in the closed loop.
These are simulated runs of 1 s on 128 hosts at 10 Gbit/s, with seed 1. Each cell has the gathers on time and the second grants.

| While the CPU is the bottleneck | `aggregator`, 8 us a datagram | `uniform` at load 10, 100 us a datagram |
|---|---|---|
| As before | 168; 4,399 | 98; 29,807 |
| **The window is ignored** | 168; 1,797 | 134; 23,096 |
| Held requests are never released without a grant | 168; 4,399 | 118; 32,763 |
| Both | 168; 1,799 | 126; 21,277 |
| No release, and a full window delays a grant but does not shrink it | 158; 1,904 | 113; 21,211 |

The pacer still spaces the grants, and at most 4 ms of CPU time is reserved ahead. Stored flows needed no change: their grants follow the
path's rate and not the CPU's.
