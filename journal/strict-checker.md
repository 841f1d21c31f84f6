# One strict checker

All figures are from the simulator unless they say otherwise.

## Problem

Release 0.3.0 passed its fault campaign and still lost or misreported data in ways that users could
provoke. The campaign had two checkers, one for the trace replay and one inside the scripted job, and
they were lenient in different places:

- A failed read was exempt if the receiver had lost its disk and a daemon had been killed at any time
  since the coflow's start. For scripted coflows any daemon sufficed.
- P3 was judged from events in which the core said which priority it was using, and not at all for
  scripted coflows. A core that believed in one priority and used two DSCP values passed.
- An error counted as a notice. A late notice was exempt if one thread had waited for a CPU, or by
  however late the watcher had registered.
- A flow with a wrong checksum counted as an explicit error.
- Every job released within seconds and never read again, so no run needed a repair or could see a
  released coflow come back. The leak check even released such coflows a second time.

## Design

Jobs only record events and compare bytes. `Ledger` and `CheckPromises` make every judgement.
Scripted coflows and gathers are appended to the trace that the checker reads, so they get the checks
of P2 and P3 that only the replay had, and the replay gets the checks of releases.

| Question | Options | Choice |
|---|---|---|
| Where do stamps come from? | The core's own events; a packet capture; the plaintext that the node hands to its link | The plaintext. A capture needs root and the cluster key. The same decoder runs in the simulator and the daemon, and one function knows the frames. It sees the queue, not the DSCP byte: the map from one to the other has its own socket test |
| When does a split priority begin? | At another sender's first demoted datagram; also when the lead's watcher sees a demotion or the end | Both. Datagrams cannot show that a sender has stopped, so with the first alone a core in which no sender ever demotes would pass, as would one sender that misses a cancellation |
| Who holds a flow's second copy? | Any host; the sender; the sender and whichever hosts the wire shows a copy going to | The last. "Any host" is the old leniency, and "the sender" is wrong after a repair |
| Which flow did a failed read lose? | Parse the error message; read each flow by itself | The scripted job reads each flow by itself after a `data_loss`, so each needs its own exemption |
| Events for each reply of a gather? | Yes; one result for each gather | One result. The largest runs have 45 million replies |

One exemption was meant to go and could not. A watcher on another host than the lead knows the
timeout but not how much of it has passed. If it starts 1 ms before the deadline and the lead is
unreachable, only an immediate `at_risk` is in time, and then every remote watch would get one. The
checker holds such a watcher to the library's documented wait for the lead, and counts the cases.

## What it finds in the core of 0.3.0

Seeds 1 to 1,000, with 50,000 coflows and 18,727 faults. The core is that of 0.3.0 except that it
already rejects replayed datagrams. Every seed fails. The counts are of observations, so one lost
coflow counts once for each read.

| Check | Violations | Cause |
|---|---|---|
| `P1/read-without-status` | 19,606 | A read of a forgotten coflow succeeds, with no flows and none missing |
| `P1/lost-data` | 2,431 | A lost copy is never rebuilt. Another 250 failed reads were exempt |
| `P1/read-after-release` | 776 | Releases do not survive a disk loss |
| `P1/incomplete` | 144 | Reads of lost flows that succeed without them |
| `P2/late-demoted` | 1,037 | Up to hundreds of milliseconds after the deadline |
| `P2/skipped-step` | 182 | |
| `P2/backward` | 32 | In the seed that was read: `demoted` after `missed`, for a restarted job with `finish_late` |
| `P2/no-notice`, `P2/late-notice` | 31, 30 | Another 62 were exempt as late watches |
| `P3/mixed-queues` | 17,310 | First datagrams use a queue of their own, and demoted payload uses two |
| `P3/reversal`, `P3/split` | 737, 145 | These include bytes that a receiver pulls back, which that wire format cannot tell from the coflow's own |
| `P4/unfinished` | 443 | Not diagnosed, since the core was being replaced |
| `progress`, `leak` | 127, 81 | The same |

Three of the first version's reports were the campaign's own mistakes. It expected a read to succeed
after the release of a host's only flow. It read lost flows one after another, at 10 s each, and ran
out of time. And it looked for leaks before the last coflow's retention had ended.

## What it found in the new core

All but the last were fixed in the product. "Long" means `--fault-mix long-outages`. Seeds refer to the commit
before each fix.

| Found by | Symptom | Cause |
|---|---|---|
| Reading the code, then a test | Data loss after one disk loss while hosts were being added | The empty host asked only its nearest hosts by id for its facts. They were new and had none, so it told the holders that their copies were obsolete |
| Long 124 | Data loss in a cluster of two: one host returned empty while the other was paused for 60 s | A silent witness shrank the read quorum to zero, so the empty disk was trusted |
| Reading the code, then a test | A host that lost its disk stayed unavailable | Its three nearest hosts were dead, and it never asked those that had replaced them |
| Long 155 | `data_loss` for a flow that a later read returned | A paused holder was taken for one that had lost its copy |
| Long 1266 | `Cancel` succeeded, and the coflow kept running | With `finish_late`, a silent lead and the status `missed` passed for the answer |
| Long 596; 25528 | `demoted` 248 ms late; `complete` with a late flow | After a reboot the deadline came from a witness's clock, without allowing for slew in either conversion |
| Long 596 | A watch ended without a notice | The library raised `at_risk` only before `outcome_unknown`, and the node had changed the code to `unavailable` |
| 592 | `admitted` after `missed`, for a restarted job | The node inserted the step that a watcher would otherwise skip |
| 20, 656 | A watcher skipped `admitted` | The fix of the last one relied on the time of the ending, which two paths did not carry |
| Long 491 | Normal payload after demoted | A sender forgot a `finish_late` coflow that had been admitted and then missed |
| 218 | Normal payload after demoted, in a gather | A sender kept the status for each call, not for each gather |
| 40; many-disks 437 | A handler ran, and replied with the normal priority, long after the deadline | A delayed request of a lead whose clock the sender did not know looked fresh |
| Long 128; 40 | An idle cluster shed a coflow 1.5 s after its last fault | Load shedding outlasted the fault |
| 21273 | A daemon aborted | An invalid state transition of a call that was answered after its deadline |
| 1006446 | A host with an intact disk refused every coflow | A false alarm of the log's check against being overwritten |
| 1016038 | `complete` with a late flow, again | A restarted lead stored its deadline anew before it knew its witnesses' clock rates |
| 1022090, 1023526 | A gather's payload kept the normal priority | A relay's grants for a large request never expired; the handshake's clock sample was never set |
| 1009232 | Protected bulk kept a 2 KB reply of the highest weight waiting for 900 ms, at 20 Mbps | Not established. It stopped appearing after changes to the port's plan |

What this says about the campaign:

- The faults of the standard mix last at most 2.5 s while coflows run, and every timeout of the
  protocol is longer. Most of the serious bugs needed the mix with long outages, which took 20 lines.
- The worst bug was out of every mix's reach, because no scenario changes the membership. Only a
  fixed test covers it.
- Rare orders of faults need many seeds. Seed 25528 was the only one of its kind in about 20,000.

## The checker's own mistakes

| Mistake | How it showed | Change |
|---|---|---|
| A notice exactly at the deadline counted as in time | The planted bug that removes a gather's warning was not caught, because the library reports the miss at the deadline | Strictly before |
| A watch was taken to begin when it was called | On real daemons, a watch called 0.2 ms before a refusal was reported as having skipped the demotion | Away from the lead, only a watch that has had an update can skip a step |
| Datagrams without payload were not decoded | The stamps of gathers could not be attributed, so P3 passed without evidence | Every datagram is decoded, received ones too |
| Twenty examples were kept in all | A frequent violation hid the others | Three for each check |
| The job did not repeat a `finish_late` request after `outcome_unknown` | With long outages the coflow waited for that flow | It repeats it |
| Beyond the fault model, statuses were expected never to conflict | A lead that returns to an old disk together with all its witnesses ends a coflow a second time. Nothing can detect that | `many-disks` omits the two checks of conflicts, and waits for the `finish_late` coflows that it revives |
| The job gave up a `finish_late` flow after three refusals | With tables of two coflows, the coflow waited for it | It cancels the coflow |
| A killed process loses its last events | An embedded host's repeated `Send` looked like a first one after the deadline | A restarted replay counts its requests for earlier coflows as repetitions |
| A repair was expected in a cluster of two, with one host down | Long 1070834 | It needs a third host |
| The time of a decision was taken from an `Open` that came after the end | Seed 1050348 | A watch that starts after any client has seen the end cannot skip a step |

## Planted bugs

There are 31, and each is caught by the check that it is aimed at. Most are caught by one of the
first ten seeds. The slowest were a completion after the deadline (seed 174), no repair after a host
is declared lost (110), and a reply that combines two runs of a handler (44).

Two first attempts at a split priority were harmless. A sender that ignores the status frame is
demoted by its next grant anyway, and a gather's sender that ignores the demotion in its fast path
never did so for 200 ms. The bug is now planted where the queue is chosen.

## Time until a lost copy is rebuilt

`repair_time_bench`: 32 hosts at 1 Gbps, while fan-ins fill half of the receiver's port. Times are in
seconds, from the host's return or from 30 s after its loss, to the last datagram of the repair. The
limit is 2 s plus the bytes at the leftover 500 Mbps. In each case the other holder then lost its disk
50 ms later, every byte was read back, and every query completed.

| Stored | Receiver returns empty | Sender returns empty | Sender is declared lost | Limit |
|---|---|---|---|---|
| 10 flows of 10 KB | 0.05 | 0.00 | 0 | 2.00 |
| 2,000 coflows of 10 flows of 1 KB | 0.56 | 0.21 | 0.11 | 2.32 |
| 10 flows of 10 MB | 1.92 | 0.89 | 0.65 | 3.60 |

Only a receiver's repair competes with those fan-ins. The others leave through its idle egress port.
A later core declares a host lost about 5.6 s before `host_loss_timeout`, so the benchmark now prints
negative times for that case.

## Final runs

Fixes landed while the seeds ran, so each row is a later state of the product than the one above it.
None of these seeds violated P1.

| First seed | Seeds | Failed | Causes |
|---|---|---|---|
| 1000001 | 39,750 | 13 | 4 deadlines after a reboot, 2 split priorities of gathers, 4 `progress`, 3 mistakes of the campaign's job |
| | 6,750 | 2 | A split priority and a `progress` failure, not diagnosed; both seeds passed later |
| | 53,500 | 1 | A mistake of the checker |
| 2000001 | 28,500 | 3 | Two skipped steps, which vanished with the correction of that mistake; protected bulk, below |
| | 42,000 | 0 | With the exemption for lost flows narrowed to the current second holder |
| 4000000 | 100,000, and 1,500 of each other mix | 0 | Commit c045853; the longest split priority was 191 ms |

Three seeds had no fix in 0.4.0, and none of them fails on its release any more, which is no evidence of one.

| Seed | Symptom | Since then |
|---|---|---|
| 2022935, 1009232 | Protected bulk kept a 2 KB reply waiting for 900 ms | Its switch queue was above the queries', so it could overtake a reply in the sender's own link. That cause is inferred. The queue is gone, and `ProtectedBulkTest` runs the scenario |
| Long 2030780 | With slewed clocks, a sender seemed to take each grant of a gather for expired | The clock of grants was replaced |
| Many-disks 2001799 | A watcher got `demoted` after `admitted`, beyond the fault model | By reading the code: one client never delivers both, so it was a restarted job and a lead that had lost its facts together with its witnesses. No node can detect that |

Seed 8002403 then found a cancellation that overtook the flow list. The receiver acknowledged it, forgot it, and let the senders go on
at the normal priority for 456 ms. A node now keeps its latest such announcements for views that do not exist yet.

## The exemptions, reviewed for 0.5.0

| Exemption | Could it hide a fault? | Change |
|---|---|---|
| The queue stood in for the DSCP | Yes: a wrong map or control message in the link | Receivers stamp the DSCP of the IP header. The senders' stamps still give the times, since a queue would delay the receivers' |
| Bulk could use two normal queues | Yes: it hid senders that used two values for 235 ms | Removed |
| A failed read after two lost copies | Yes: it also excused "released" | `P1/false-release` has no exemption |
| A late remote watch, for the library's whole wait of up to 300 ms | Yes: a lead that responds slowly | 50 ms without a fault. It cannot be zero, because the watcher does not know the deadline |
| A complete coflow that a failed receiver never read | Yes, in a campaign, whose jobs always resume | Only `bench` keeps it |
| A stalled watcher; a refusal as a notice; a read after a requested release | No: the promises end there | Kept |

Of the three fault tests that 0.4.0 weakened, one is strict again. Dead peers are no longer probed, and restoring that assertion
found that announcements to an unreachable host never expired. The bound of 64 MiB on bytes that wait for a disk includes record
headers, so the test now allows 256 KiB for them instead of 1 MiB. Silence 5 s after a release cannot be restored while the record of
the release is replicated for `retry_period`.
