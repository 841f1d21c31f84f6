# K481: `explain ID` of a missed gather failed on a host that had not caught up

Status: fixed

Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom**: It blocked for 10 s and exited with 5, for the whole outage of another host.

**Cause**: It first looked the id up as a stored coflow, and since the fix of K305 that listing waits for the catch-up.

**Fix**: On such a host, and with `--service`, it looks among the gathers first. `top --all` still fails there, as
`list` does, because its answer could be wrong; `top` works.

**Cost**: None.

**Tests**: `test_explain_describes_a_gather_before_the_host_has_caught_up`. The script is
`tests/reproductions/history/explain_gather_waits_for_catch_up.py`.
