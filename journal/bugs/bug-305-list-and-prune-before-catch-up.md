# K305: `list` answered from a restored disk before the host had caught up, and `prune` did nothing

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom**: Both exited with 0. The list showed a released coflow, and lacked a complete one.

**Cause**: A listing read the tables at once, which then had only the local disk's contents.

**Fix**: A listing waits for the catch-up, and fails with `unavailable` after 5 times `outcome_timeout`. One of running
coflows, or one that finds a coflow of this incarnation by its id, does not wait.

**Tests**: `ListingTest.WaitsUntilTheHostHasCaughtUp`. Scripts:
`tests/reproductions/operations/list_and_prune_before_catch_up.py`.
