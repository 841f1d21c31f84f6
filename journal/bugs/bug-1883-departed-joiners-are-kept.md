# K1883: Departed joiners are never forgotten

Status: fixed
Severity: other

**Found by** the independent, model-run test of the limits.

**Symptom.** `verified_peers` was 42 with three hosts, after 40 starts of joiners.

**Cause.** `Peers` erased no entry.

**Fix.** A joiner's entry is erased 5 s after its departure, or 10 minutes after its expiry. One bit for each id remains, so that a later handshake accepts no replay.

**Tests.** `DirectoryTest.JoinersThatHaveLeftAreForgotten`.
