# K136: The only host with a data directory keeps one copy

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promise S1 and docs/state-machines.md: the only host with a data directory keeps one copy. Hosts 1 and 2 are embedded nodes without a data directory. Host 0 sends a flow to itself. There is no fault. The coflow must complete, or be refused with a cause. --control omits hosts 1 and 2.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/only_storing_host_never_completes.py`, expected to fail.
