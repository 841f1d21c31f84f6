# K1726: For minutes after `recover`, `doctor` and `orphans export` omit most orphans

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Of 10 last copies among 12,010, `export` wrote 1 to 3 and exited with 0.

**Cause.** Only the routine heartbeats found orphans, 40 coflows at a time.

**Fix.** A new generation starts [the review of copies](../orphan-review.md), for which the commands wait.

**Tests.** `OrphanTest.NewGenerationRevealsEveryOrphanAtOnce`. Script: `operations/recovery_reveals_orphans_slowly`.
