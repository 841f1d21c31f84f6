# K953: The commands refused a host name in another letter case

Status: fixed
Severity: other

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** `open --flow 0:H1` and `doctor --peer H1` exited with 2 for host `h1`, although the manual says that names match in any letter case.

**Cause.** The commands that get the names from their daemon compared them exactly.

**Fix.** They compare them in lower case.

**Cost.** None.

**Tests.** `HostNamesTest.NameMatchesInAnyLetterCase` fails without the fix. Script: `operations/cli_host_names_are_case_sensitive`.
