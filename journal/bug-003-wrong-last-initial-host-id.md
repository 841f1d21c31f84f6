# K3: A wrong `last_initial_host_id` makes a host discard its flows

Status: partly fixed

**Found by** a review of the documented limits.

**Symptom.** A host with a lost disk takes itself for new while its earlier witnesses are silent.

**Cause.** The key states that no host was added, so the responses of new hosts count as proof.

**Fix.** As for K52, with the same remainder. A holder that responds before any earlier voter does can also
still be told to erase its copies.

**Cost.** As for K52.

**Tests.** `QuorumTest.WrongLastInitialHostIdErasesNothing`.
