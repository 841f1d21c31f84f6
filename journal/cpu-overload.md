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

## The controller

Most of the loss was the controller's: it admitted 4 to 9 timeouts of work at the start of a surge, and then oscillated. [shedding.md](shedding.md)
has its rewrite. With the new one, `disk` at 10 times still kept only 35% to 43% in most runs of 2 s, because it admitted a second surge
of 60 to 70 coflows while the disk was writing the first. A trace of its state showed two causes.

| Change | Four runs of `disk` at 10, 10, 5 and 10 times, 2 s each |
|---|---|
| A missed coflow counts as running until the log is durable | 86, 43, 83, 74 |
| Also, a lead follows the shared controller only if that is as recent as its own | 73, 61, 75, 72, on a busier machine; no second surge |

Between two of the disk's batches the lead had no sample, so it followed the shared controller, which held nothing but the lead's own first state.

## Grants from a receiver that is far behind

With 120 us for each datagram, seed 3 of the simulated `crossed` split a priority for 239 ms. A receiver's socket then holds over 200 ms of
datagrams, so it can go on granting while a demotion waits there. A node now grants nothing while it reads datagrams more than 50 ms late. Seeds 1 to 6 then had no
violation, and 13 to 23 of about 250 coflows on time, against 4 to 18 on four seeds before the controller's rewrite. The rest of that overload is Offers, which
no plan can stop: a run of 2 s with about one coflow a second at each lead sheds only a third of them.

## Stored coflows at a normal rate

On 250 VMs, `search` had 12% of its stored coflows on time and shed 62%. The simulator shows the same kind of loss on 512 hosts with syncs of 15 ms,
stolen CPU time of up to 70% and a jitter of 1 ms, although less of it. A coflow waits for the slowest of hundreds of senders' syncs, and
shedding cannot shorten that.

| Seed | Controller | Complete | Shed | Complete without shedding |
|---|---|---|---|---|
| 1 | Before the rewrite | 124 of 254 | 48 | 152; 243 if `recomputable` |
| 2 | After it | 140 of 236 | 0 | 140 |
| 3 | After it | 153 of 233 | 0 | 154 |

## What failed

- **Fewer admitted misses through a larger slack.** With three times the sync and commit time required for an early admission, and a
  late success labelled demoted, `receiver-cpu` at 10 times went from 7.9% to 5.1% and 3.7%, and `disk` from 4.2% to 4.0% and 3.0%. I suspect that those
  coflows are admitted in the first milliseconds of a surge, when every estimate is still low. Both changes were dropped.
- **A faster recovery for leads with few queries.** After `every-cpu`, about two admitted coflows a second must raise the shared threshold.
  Ignoring the feedback lag whenever there is no queue took `LeadsWithFewGathersShareOneController` from over 700 gathers to between 0 and 410.
- **A cheaper stored flow.** In `every-cpu` it costs 450 us and over 3 wake-ups of a daemon with cold caches. The profile is flat: half of it is
  the kernel, and no function of the node exceeds 3%.
