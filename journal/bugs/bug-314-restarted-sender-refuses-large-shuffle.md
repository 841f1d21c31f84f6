# K314: A restarted sender refused the rest of a large shuffle

Status: fixed
Severity: other

**Found by** the independent, model-run check of clients' histories.

**Symptom**: After the library had repeated 4 GiB of `Send`s, all users got `resource_exhausted`.

**Cause**: That of K313: a repeated `Send` finds its copy and writes none, so its source never left memory. A `Send`
that a job repeated while the first was running waited with its own source, too.

**Fix**: A repeated `Send` uses the existing copy at once if memory is short, and shares a source that is in the store.

**Tests**: `SenderMemoryTest.SendsThatAreRepeatedAfterARestartUseTheirCopies`,
`SenderMemoryTest.SendsThatAJobRepeatsUseTheirCopies`;
`tests/reproductions/history/restarted_sender_refuses_large_shuffle.py`.
