# K481: `explain ID` of a missed gather fails on a host that has not caught up

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** O24. It is a regression from 0.5.0. A host runs gathers although it has not caught up: it has restarted while another of three
is down, or a new cluster has started without one host. Gathers to that host miss, and `coflow explain` lists them. But `coflow explain ID`
blocks for 10 s and exits with 5: "host 0 cannot list its coflows yet". That lasts for the whole outage. `coflow top --all` fails in the same way,
although `coflow drain` recommends it for "has not caught up with its witnesses".

**Cause.** Since the fix of K305, a `ListRequest` for an unknown id waits for the catch-up. `FindCoflow` in `src/cli/explain_command.cc` first
looks the id up as a stored coflow, also with `--service`, and returns any error but `kNotFound` before it reads the gathers' outcomes.

**Tests.** `history/explain_gather_waits_for_catch_up`.
