# The read lease

## The problem

A daemon that another had replaced returned released flows until its next heartbeat ([K1010](bug-1010-replaced-daemon-returns-released-flow.md)).
Every other answer of such a daemon needs a commit or a ballot check, but a `Read` needed neither.

## Options

| Option | Result |
|---|---|
| Assume one daemon for each host | Rejected: it only weakens the promise |
| A ballot check for each `Read` | Not built. It adds a round trip to each fan-in |
| A check after a pause that the daemon has noticed | Not built. A replacement can be faster than any threshold |
| A lease that the heartbeats renew | Not built. They come every 3 s, so each election would delay releases for about 5 s |
| **A lease of 250 ms that commits renew** | Chosen. A `Read` without a lease starts a ballot check, which needs no sync and renews the lease too. A daemon confirms no release for 306 ms after an election |
| The same, and `unavailable` if the check gets no quorum | Not chosen, although only this closes the bug. In a cluster of two hosts, the outage of either would make the other's flows unreadable, and so would a receiver's loss of its network |

A lease starts when the change or the check was sent, and not at its response, so a pause in between does not extend it. The 306 ms cover the fastest clock against the slowest.

## Cost

A `Read` within 250 ms of its host's last commit costs nothing, which includes one that waits for a short coflow. Any other costs one round trip to the witnesses.
If a write quorum of them fails, each `Read` waits `outcome_timeout`, until the host has lacked its quorum for that long. The effect on real workloads was not measured.

## Tests

In the simulator, `ReplacedDaemonReturnsNoFlowThatItsReplacementHasReleased` fails without the check, and also with the check but without the wait after an election.
On real processes, `replaced_daemon_returns_released_flow` is broken on 0.6.0 and holds now.
