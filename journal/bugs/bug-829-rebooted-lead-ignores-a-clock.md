# K829: A bulk coflow misses at a reboot of its lead although a host still has the clock

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S13. A coflow with an hour left misses at once if the only witness that has not rebooted is paused for 3 s, or if
added hosts have replaced the witnesses during the reboot.

**Cause.** The lead read only the clocks of the witnesses that had a session at the end of its catch-up. A deputy writes no fact,
so the deadline stays on the former witnesses' clocks.

**Fix.** A lead without a usable clock waits for its witnesses and for those that its disk names, for at most
`host_loss_timeout` or the coflow's timeout. A reading without a session is made earlier by 18% of its age.

Meanwhile it answers queries with an upper bound of the time left. At first it did not, so other hosts took it for silent and
failed their requests with `outcome_unknown`.

A lead that has also lost its disk finds a former witness only among its seven nearest hosts.

**Cost.** If every responding host has rebooted and a witness stays silent, the miss and the end of `catching_up` come up to 30 s
later.

**Tests.** `LostClockTest`, whose two cases with a surviving clock failed without the fix. Scripts:
`history/silent_witness_loses_deadline`, `history/growth_during_lead_reboot_misses_coflow`, `history/clock_wait_makes_outcome_unknown`.
