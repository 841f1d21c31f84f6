# K2073: An unlisted sender of a wide coflow learns of a demotion 420 ms after a heal

Status: fixed
Severity: other

**Found by** the independent, model-run test of wide coflows, on real daemons. No release has it.

**Symptom** Promise P3. A sender that has lost most of its datagrams for 0.6 s keeps its priority for over 200 ms after the heal, in 7 of 83 trials.

**Cause** Only the response to a repeated Offer tells such a sender of the demotion, and the retries of a wide coflow doubled up to 1 s.

**Fix** That of [K2072](bug-2072-offer-requests-back-off-past-deadline.md): before the deadline, a backoff is at most 100 ms.

**Tests** `WideCoflowTest.UnansweredOfferIsRepeatedAsOftenAsP3Requires`, `fleet/wide_coflow_priority_split`.
