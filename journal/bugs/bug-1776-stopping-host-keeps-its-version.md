# K1776: Gathers keep choosing a version that only a stopping host serves

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** The canary's share of the gathers failed until its only host had exited.

**Cause.** A stop left the record unchanged, and the host still responded.

**Fix.** The record has `is_stopping`, and such a host does not count as reachable in the choice of a version. Hiding the registrations would call shards absent in a rolling restart. Leads of 0.7.0 ignore the flag.

**Tests.** `DirectoryTest.GathersAvoidAVersionThatOnlyAStoppingHostServes`. Script: `operations/stopping_host_fails_canary_gathers`.
