# The age of a grant, and one model of a peer's clock

**Problem.** P3 rests on grants that expire 90 ms after the lead issued them. On saturated machines, senders kept the
normal priority for 202 to 243 ms with no injected fault. In the simulator, a sender whose lead had a slewed clock ignored
every grant for 0.7 s. A sender had two models of the lead's clock: `PeerClock` for deadlines and `GrantClock` for grants.

## Three causes, each reproduced by a transcript test

| Input | `GrantClock` | Now |
|---|---|---|
| A grant every 50 ms, each delayed 5 ms more than the last | Used a grant that was 246 ms old, and would have gone on | Stops at 90 ms |
| A Pong that took 95 ms to return; then a request that is 175 ms old | Used its grant | Only announces the reply |
| The lead's clock is 14% slow, and it sends 20 retries | Ignored the next grant, and did not ask for the time | One Ping, then it sends |

Each GrantFrame could move the estimated offset by 18% of the time since the last frame, to follow a slewed clock. A queue that
grows by less than that looks the same, so the estimate absorbed it. Requests moved the estimate's base too, but with a
tolerance of 0.02%, so retries used up the time from which grants would have caught up.

## Two more causes, found on real processes

I took those three for the whole fault. Then I ran `coflow bench --workload uniform --hosts 64 --load 20 --link-mbps 10000 --duration-s 8
--embedded` on two CPUs of a busy machine, where nothing is on time, and the splits were still there.

| Version | Longest split of each run, ms |
|---|---|
| 0.4.0 | 200 |
| One clock model | 238 |
| And the time in the responder's socket left in the round trip; a wrong guess, since undone | 191, 262 |
| One clock model, and the library demotes only within 80 ms of the deadline | 216, 225, 256 |
| **And a sender ignores a grant that was issued after the deadline** | 130, 132, 133, 136, 143, 146 |

The history of one violation showed a lead that stalled until 60 ms after the deadline, and a sender that sent 87 ms after that. The
lead's timers run in order, so a transfer's retry precedes the gather's end. The other cause follows from the code: on a stalling machine the library's
guard grows to half the timeout, and the node does not learn of the library's demotion. The last change was not measured without that one.
The limit then became 100 ms, the least guard of a long timeout, so that a paused daemon's gather is still demoted. The worst split is thus 190 ms.

## A round trip that was none

On 56 VMs at 5 and 10 times the rate, 12 of 40,000 gathers still had a split, of up to 332 ms. The simulator had none, even with 50 ms of jitter.
Processes on one machine share a clock, so there an unsound round trip can be logged: its answer is older than its question. That
happened 6 times in two overloaded runs, by up to 154 ms.

A call had expired at its sender, a delayed retry had run it again, and a GrantFrame for the first announcement was taken for the answer to
the second. The sender then believed all of that lead's delayed grants to be fresh. Now an announcement starts a round trip only if its gather
began later than every other of that lead that the sender has announced a reply to. That needs one time for each peer. A set of the forgotten
calls would have to be bounded, and so could overflow in just such an overload. The other replies fall back on the Ping.

A second cause follows from the code: a lead that resumed after a deadline could renew grants. A renewal now counts from the deadline at the latest.

## Options

| Option | Verdict |
|---|---|
| A smaller tolerance for grants | Any tolerance accumulates, and a smaller one makes the slewed case worse |
| A sound bound: a round trip, less 18% of the time since | It is useless after 0.5 s, and a sender hears from a given lead about once a second. Nearly every reply would need an announcement |
| A Ping whenever a request seems older than 30 ms | In an overload all requests do, which would double the datagrams just then |
| **Only a round trip raises the offset, and any frame can lower it** | Chosen |

These were compared by reasoning; only the last was built. An announcement and its GrantFrame are a round trip, so the usual
correction costs nothing more. A Ping follows only a GrantFrame that seems over 45 ms old, at most once in that time. The time
for which a Ping waited in its responder's socket is taken off the round trip.

What remains is a lead whose clock runs fast while all its frames are delayed. That hides as much delay as the clock gains,
which is 50 ms in 250 s without slewing. After that long a silence the offset is discarded.

A reply's grant has since been [extended](needless-shedding.md#the-second-round-trip), first to 180 ms. That forgot that a sender's clock may be 10% slow, and that a fast lead clock hides the 10 ms of the path.
The worst split was then 210 ms, and runs on 250 machines had four of 202 to 215 ms. The bound is `lifetime / 0.9 + 10 ms`, so the grant now lasts 160 ms, which leaves 12 ms for a stall between the check and the send. `PrioritySplitTest` covers it.
