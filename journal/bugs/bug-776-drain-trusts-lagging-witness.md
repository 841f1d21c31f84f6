# K776: A drain ends although only the draining witness has a commit

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of clients' histories.

**Symptom.** O1, S3, S9. Of three hosts, one is killed, and another drains within 10 s and is removed. After the third loses its disk, a
complete coflow is `outcome_unknown` for good, and a released one is readable again.

**Cause.** A witness counted as a complete replica once it had been filled, until it was lost, whatever it lacked of later commits. An
owner without flows counted no replicas at all.

**Fix.** An owner that has had facts lets a draining witness leave only once a witness that stays has synced every commit.

**Cost.** Of three hosts, one finishes no drain while another is down, until that returns or is declared removed.

**Tests.** `DrainedWitnessTest.DrainWaitsUntilTheOtherWitnessHasEveryCommit` fails without the fix. Script: `history/drain_trusts_lagging_witness`.
