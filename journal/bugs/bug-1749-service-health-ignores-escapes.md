# K1749: `/health/NAME` gives 503 for a healthy service whose name needs percent-encoding

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Q4. A service named `search#1`, or with a space or a non-ASCII letter, failed its health check.

**Cause.** The metrics server compared the undecoded path with the service's name.

**Fix.** It decodes the name. A `%` without two hexadecimal digits stays as it is.

**Cost.** The check of a name that itself contains a sequence such as `%41` needs `%2541`.

**Tests.** `test_health_of_a_service_decodes_its_name`. Script: `operations/service_health_ignores_escapes`.
