# K304: For 1 to 2 s after a holder's restart, the gauges are 0 although it has the only copies

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5: for 1 to 2 s after a holder's restart, the gauges are 0 although it has the only copies. Host 0 of nine is lost with unreleased flows. After its witnesses have recovered, and before host_loss_timeout, the daemon of the holder, host 5, is killed and restarted. Once `coflow metrics` shows 0 on every host, host 5 gets an empty disk. With --control, host 5 is not restarted.

**Cause.** A holder monitored a receiver only once a copy had been idle for a second, also after a restart.

**Fix.** The copies that the replay finds are idle at once, and a receiver that this incarnation has not heard is overdue.

**Cost.** None.

**Tests.** `HolderGaugeTest.RestartedHolderCountsItsOnlyCopiesAtOnce`,
`tests/reproductions/operations/gauges_omit_copies_after_restart.py`. The script waited 14 s before the restart, by when
the fix of K5 has made a mirror, so it now restarts the holder at once.
