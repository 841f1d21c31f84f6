# K942: `serve` did not kill a child that had started its own session

Status: fixed
Severity: other

**Found by** a model-run comparison of the manual with that of 0.5.0.

**Symptom.** A child under `setsid` went on running after its gather had ended (L1). With the fix of K169, the manual promised
only to kill the program's session.

**Cause.** `serve` found the processes by their session id alone.

**Fix.** It also kills each session whose leader is a child of one of those processes, or still has the program's stdout. It stops
them all first, so that none changes its parent during the search. The manual has its earlier promise again. A daemon that has
left its parent, the session and stdout is no child any longer, and survives as before.

**Cost.** A cancellation reads two entries of `/proc` for each session leader of the host, in each scan; see K955.

**Tests.** The cases `new_session` and `orphan_in_new_session` of `test_serve_kills_a_child_in_another_process_group` fail without the fix.
