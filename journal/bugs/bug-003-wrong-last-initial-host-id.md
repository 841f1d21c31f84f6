# K3: A wrong `last_initial_host_id` made a host discard its flows

Status: fixed

**Found by** a review of the documented limits.

**Symptom.** A host with a lost disk took itself for new while its earlier witnesses were silent. It then told holders
to erase its copies, and overwrote those witnesses.

**Cause.** The key states that no host was added, so the responses of new hosts counted as proof.

**Fix.** The histories are merged, as for K52. A history that began while any host was silent is also *provisional*
until every host has responded. Meanwhile the absence of a fact proves nothing: no copy of an unknown coflow is freed.

**Cost.** While it is provisional, `Read` and `Release` of a coflow that the host does not know, and that has not failed,
end with `unavailable` and name the silent hosts. Each of those gets a query every 3 s.

**Tests.** `HistoryTest`, `ProvisionalHistoryTest`, `QuorumTest.WrongLastInitialHostIdErasesNothing`.
