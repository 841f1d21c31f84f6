# K958: `serve` did not kill a child whose session had lost its leader

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** The child outlived the gather, although it still had the program's stdout (L1).

**Cause.** The fix of K942 checked the stdout only of session leaders.

**Fix.** It checks that of every process.

**Cost.** One `readlink` for each process of the host in a scan.

**Tests.** The case `session_without_leader` of `test_serve_kills_a_child_in_another_process_group` fails without the fix.
Script: `clients/serve_keeps_orphan_with_its_stdout`.
