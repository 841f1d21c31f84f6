# The campaign of operations

**Problem.** The fault campaign found none of the bugs of stored data in 0.7.0. Its jobs release their flows soon, its hosts have space, and it judged only reads. A false success or a false gauge costs
nothing until a further disk fails at the right moment, which random schedules rarely arrange.

**Decision.** A new mix, `operations`, runs the [procedures and fault sequences](../lab/sim/README.md#the-scenarios-of-the-fault-campaign) that the independent tests had used. [Its checks](../lab/harness/README.md#checks) compare each
report with the disks when it is made, so they need no second fault. Adding the triggers to the other mixes would have changed all their recorded seeds, so that was not tried.

"As far as the hosts could know" is one rule: 15 s after a loss, or at once for a coflow that starts later. A heal gets no allowance.

## On 0.7.0

The mix was built against 4b786b3e, whose lists of orphans always count as complete. All of the seeds 1 to 80 fail there. The bugs are named by their symptoms.

| Cause | Seeds | Violation | Bug |
|---|---|---|---|
| A claim is never revoked | 5, 11, 44 | `copies/false-success`: both copies are in one rack after a heal | K1701, K1728 |
| | 12, 16, 28 | `copies/false-success`: the receiver was removed | K1704 |
| An absent record is taken as evidence | 27, 40, 49 | `P1/false-missing` | K1705 |
| Pending work counts as done | 39, 41 | `copies/false-orphans`: an orphan is not listed | K1741 |
| | 32, 53, 62 | `copies/false-orphans`: a live copy is listed after the removal was undone | K1751 |
| Repair does not converge | 2, 3, 4 and most others | `copies/no-convergence`: three to seven copies | K1844 |

A seed stops after its first failing round, so K1844 hides the rarer bugs. None of the 80 showed `copies/false-gauge` or a looping search (K1707, K1730), so those parts of the mix have not been seen to fail.
The mix does not check `late_flows`, a coflow's own retention, or the truth of `lagging_witnesses`.

After the fixes it found [K1931](bugs/bug-1931-forgotten-holder-keeps-surplus-copy.md) and [K1932](bugs/bug-1932-orphan-review-ends-before-sends.md). `long-outages` found
[K1930](bugs/bug-1930-mirror-of-uncertain-send-stays-orphan.md).

## Surplus copies

A freed copy can stay in a log record that it shares with others, so the disk alone does not show its erasure. The checker first counted it as erased when the receiver sent its response, which trusted the code
under test. It now asks the holder before and after the response arrives, and again after each start. At each erasure, the receiver and another host must have the flow on what a power loss would leave of their disks.

The first rule was added for `many-disks` seed 8800008. Its log shows no early erasure: host 0 freed its copy at 3.2 s, and the receiver and the holder both returned to older disks at 53.1 s.
