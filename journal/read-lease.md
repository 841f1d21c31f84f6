# The read lease

## The problem

A daemon that another had replaced returned released flows until its next heartbeat ([K1010](bugs/bug-1010-replaced-daemon-returns-released-flow.md)).
The first fix assumed that every other answer needs a commit or a ballot check. That was wrong; see [the table](#which-answers-wait).

## Options

| Option | Result |
|---|---|
| Assume one daemon for each host | Rejected: it only weakens the promise |
| A ballot check for each `Read` | Not built. It adds a round trip to each fan-in |
| A check after a pause that the daemon has noticed | Not built. A replacement can be faster than any threshold |
| A lease that the heartbeats renew | Not built. They come every 3 s, so each election would delay releases for about 5 s |
| A lease of 250 ms that commits renew | Built first. It left the bug open, because the `Read` went on if the witnesses were silent. A `Read` without a lease starts a ballot check, which needs no sync and renews the lease too. A daemon confirms no release for 306 ms after an election |
| **The same, and `unavailable` if the check gets no quorum** | Chosen, since only this closes the bug. The outage of one of two hosts makes the other's flows unreadable, and so does a receiver's loss of its network |
| No check on two hosts | Rejected. The witness alone elects a daemon on an empty disk, so no quorum includes the owner's directory. Changing that would make each disk replacement need `recover` |
| No check if the set has no witness | Chosen. Such a set elects only the directory that it names, so another needs `recover`, which asserts that the first daemon has stopped |
| Count the spares too | Chosen, from the second attempt on. An election needs most witnesses and most voters, so half of either rule it out. Of nine hosts, a `Read` then takes under 100 ms after all three witnesses have died (simulator) |

A lease starts when the change or the check was sent, and not at its response, so a pause in between does not extend it. The 306 ms cover the fastest clock against the slowest.

## Which answers wait

| Answer | Can a replacement make it wrong? | It needs |
|---|---|---|
| `Read` of sealed flows | By a release | The lease |
| `Read` of a missed coflow | By delivering a flow that this daemon names as missing | The lease. A new daemon delays its own partial results for as long |
| `Read` of a success without a sealed manifest | By receiving the flows | A check that starts after the success is known |
| `Read` of a released coflow, or one that fails with `outcome_unknown` | No | Nothing |
| A list of stored coflows | By a release or a new coflow | A check. A report of running coflows needs none, so `top` and `explain` work in an outage |
| `Release` that finds nothing to write | By receiving those flows | A check. Any other has its commit |
| The miss of a bulk coflow, if its commit is overdue | By completing it | A check after the time until which it could resume. Until then, observers get `unavailable` or `outcome_unknown` |
| Other statuses | No. An admission and a success are committed first, and a short coflow does not resume | Nothing |
| A repeated `Send` | No. The accepted attempt never changes, and a new success needs a commit | Nothing |

The check counts responses by their directory ids, and not by sessions, so it also works when the witnesses' disks are full.

## Cost

A `Read` within 250 ms of its host's last commit costs nothing, which includes one that waits for a short coflow. Any other costs one round trip to the witnesses.
Requests that wait at the same time share their checks. The effect on real workloads was not measured.

## Tests

In the simulator, `ReplacedDaemonReturnsNoFlowThatItsReplacementHasReleased` fails without the check, and also with the check but without the wait after an election.
On real processes, `replaced_daemon_returns_released_flow` is broken on 0.6.0 and holds now.
