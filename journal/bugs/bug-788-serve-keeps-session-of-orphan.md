# K788: `serve` killed an orphan, but not its child in a new session

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** That child outlived the gather (L1).

**Cause.** A session leader was killed only if its parent's whole session was, which the fix of K810 does not do.

**Fix.** It is also killed if its parent is.

**Cost.** One more read of `/proc` for each session leader.

**Tests.** The case `child_of_orphan_in_new_session` of `test_serve_kills_a_child_in_another_process_group` fails without the fix.
Script: `clients/serve_keeps_session_of_killed_orphan`.
