# K843: A superseded daemon listed outdated coflows, and passed `doctor`

Status: fixed
Severity: wrong answer

**Found by** a lead of the independent, model-run tests.

**Symptom.** A paused daemon was replaced, and then resumed. It refused stored coflows, but `list` succeeded without
those of its replacement.

**Cause.** Only requests with a spec checked the fencing error, and no report had it.

**Fix.** `list`, `prune` and `drain` fail with that error, `doctor` reports a failure, `status` shows it, and `/health`
returns 503. A daemon that no witness has told of its replacement cannot know of it.

**Cost.** None.

**Tests.** `test_superseded_daemon_does_not_pass_for_an_empty_healthy_one`, which fails without the fix. It does not
cover `/health`.
