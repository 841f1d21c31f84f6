# The start of a shuffle beside gathers

**Problem.** On 2,000 hosts, the start of a shuffle of 80 GB [cost half of the gathers for 4 s](search-on-machines.md#the-third-question). Each of its 400 senders submits 400 flows of 500 KB at once.

**Reproduction.** Processes on one machine: 40 daemons on 8 CPUs, with three replicas and 200 gathered flows a second for each host. After 4 s, 8 hosts each send 400 flows of 500 KB to 8 others, with a timeout of 5 minutes.

**Wrong guesses.** I suspected the 160,000 Offers, the senders' copies and the benchmark's data. But a bulk flow is copied only when it is granted, an Offer counts against the congestion window, and the benchmark only checksums a shared pattern.

**Cause.** A flow of up to 1 MiB passes through the client's socket, which is a FIFO queue. The answers to calls waited behind 200 MB, which the daemon read into fresh memory as fast as the kernel supplied it.
The manual told users to connect a second client for that, and the benchmark does not. The first row shows what a user got who had not read that sentence.

| Client | Gathers late and shed in the shuffle's first second, % | In the next | The shuffle ends at, s |
|---|---|---|---|
| FIFO | 45 and 47; 42 and 35 | 0 and 49; 1 and 52 | 12.9, 11.1 |
| Queries overtake bursts of 2 MiB | 6 and 0; 2 and 0 | 1 and 0; 0 and 0 | 11.6, 10.6 |
| **That, with a pause of 15 times the write time of each burst** | 0 and 0; 0 and 0 | 0 and 0; 0 and 0 | 11.8, 10.5 |

The pause follows the speed of the daemon without a new message, so it also works with a daemon of 0.6.0. It costs the shuffle nothing here, because the bulk throttle is slower.
A client without queries does not pause. The second row is therefore about what a separate shuffle job costs the other jobs of its host.

**Small flows.** A test with 40,000 bulk flows of 100 bytes began to fail after an unrelated change. Once a sender's Offers had left, its window let 24,000 granted flows follow within 100 ms, because it counted only their bytes.
The only datagram of a flow now counts as a full one, as an Offer already did.
