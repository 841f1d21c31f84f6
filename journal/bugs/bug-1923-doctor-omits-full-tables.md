# K1923: `coflow doctor` shows `ok` for a lead or a sender whose full table refuses every coflow

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** A lead's `Open` fails with "host 0 remembers 160 coflows that it led", or a sender's `Send` fails because it has `max_coflow_count` unfinished coflows. On that host, the check `coflows` shows
`ok`, with "0 running and 0 unreleased stored coflows". The manual says that it finds a table of coflows that is half full (O20). The lead's refusals raise no alert either (K1921).

**Cause.** `CheckCoflowCount` (`src/doctor/capacity_checks.cc`) reads only `running_lead_coflows`, `receiving_coflows` and `inbound_coflows`. It omits `lead_coflows` and `sending_coflows`.
By the code it also omits `running_gathers`, and compares nothing with `max_flow_count`.

**Fix.** The check also reads `lead_coflows`, `sending_coflows` and `running_gathers`, each against its own limit. The daemon has no gauge
of the flows in its tables, so the check still covers only the tables of coflows, as the manual says.

**Tests.** `DoctorTest.ReportsEachTableOfCoflowsThatIsHalfFullOrFull`. Script: `operations/doctor_omits_full_coflow_tables`, also with `--role sender`.
