# K28: The epoch of three hosts could go backward

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** A plain restart erased flows that were acknowledged after an earlier disk loss.

**Cause.** An election needed one of two witnesses, so two elections did not intersect. The higher watermark
then made newer facts look erased.

**Fix.** An election needs a read quorum, except the first of a history, which follows no other. The write quorum stays at one of two.

**Cost.** Of three hosts, one that restarts commits nothing until both others respond.

**Tests.** `QuorumTest.EpochOfThreeHostsDoesNotGoBackward`,
`tests/reproductions/status/three_hosts_epoch_regression.py`.
