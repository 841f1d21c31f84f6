# K873: Many bulk coflows of one user stall their lead's event loop

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R9: while one job opened and sent 40,000 small bulk coflows, 44% to 77% of another user's gathers missed or were
shed. Up to 76 iterations of the lead's loop took over 50 ms of CPU time.

**Cause.** Retransmissions to the host itself bypassed `RetryLimiter`. A profile showed the receiver's views querying the local
lead, which defers bulk Opens while its commits are behind.

**Fix.** They are paced at 10,000 a second, and wait for at most 2 s. Those with a deadline in the next second are not paced.

**Cost.** Under such a backlog, a local poll comes up to 2 s later.

**Tests.** `LocalRetryTest`, which failed without the fix. Script: `gather/many_bulk_coflows_stall_other_users`.
