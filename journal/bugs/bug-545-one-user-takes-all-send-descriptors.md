# K545: One user's `Send`s from files make every other user's `Send` above 1 MiB fail

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** Beside one user's 5,000 unfinished `Send`s from files, another user's only `Send` fails with
`resource_exhausted` (R2).

**Cause.** The daemon counted the descriptors of all users together.

**Fix.** The earlier limit now applies to each user, and all users together get a third more.

**Cost.** Sources can take a third of `RLIMIT_NOFILE` instead of a quarter.

**Tests.** `test_file_sends_of_one_user_leave_descriptors_for_another`. Script:
`clients/one_user_takes_all_send_descriptors`.
