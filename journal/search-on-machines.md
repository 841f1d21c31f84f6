# The search workload through daemons on 250 machines

## The first question

The runs on 2,000 hosts so far had embedded nodes, uniform gathers and no failure. One machine holds about 400 hosts with the brief's fan-out, and they share one disk,
so it cannot show how a stored coflow fares when it needs 250 of 2,000 disks and noisy machines, nor a shuffle of 80 GB.
What limits gathers and stored coflows of `search` through `coflowd`: the CPU time of the extra hop, the stored coflows' syncs and witnesses, the skew, or the shedding? Does the shuffle complete beside them?
