# K37: A replaced daemon erased its replacement's second copies

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** After the first daemon had resumed for 5 s, one disk loss lost every flow of its replacement.

**Cause.** A daemon stayed caught up for good, so it called unknown coflows obsolete and overwrote the
replicas.

**Fix.** An owner that sees a later version that it has not written resigns, and refuses stored coflows until
its restart. A receiver calls an unknown coflow obsolete only once a write quorum still has its ballot
(`FactLog::ConfirmCurrent`). K402 and K403 corrected this fix.

**Cost.** A copy whose Receipt was lost is freed one round trip later, and only while the receiver has a quorum.

**Tests.** `QuorumTest.ReplacedDaemonThatResumesErasesNothing`,
`tests/reproductions/operations/replaced_host_resumes_and_erases_copies.py`.
