# K810: `serve` killed an orphan that had the program's stdout, but not its children

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes to the clients.

**Symptom.** In a session without a leader, those children outlived the gather (L1).

**Cause.** The fix of K958 followed a process's parent only for session leaders.

**Fix.** It also follows the parents within such a session.

**Cost.** One more read of `/proc` for each of its members.

**Tests.** The case `child_of_orphan` of `test_serve_kills_a_child_in_another_process_group` fails without the fix.
Script: `clients/serve_keeps_child_of_killed_orphan`.
