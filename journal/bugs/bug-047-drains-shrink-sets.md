# K47: Drains shrank witness sets to one host

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** With all gauges at 0, one lost host lost manifests or blocked every other host.

**Cause.** A draining witness left the set without a replacement.

**Fix.** It stays in the set until it is replaced or removed, and its drain may finish once two other hosts
have the facts. A deputy with fewer than two witnesses counts as lagging.

**Cost.** If no host can replace it, a drained and stopped host counts as a silent witness until the others
have reloaded a file without it.

**Tests.** `QuorumTest.DrainsDoNotShrinkTheWitnessSets`,
`tests/reproductions/operations/gauges_accept_single_witness.py`.
