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
