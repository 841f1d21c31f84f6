# K566: `doctor --cluster` accepted a file that the daemon had not loaded

Status: fixed

Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom**: The check `cluster_file` was `ok` although the file had other addresses, keys or `removed_host_ids` than
the daemon.

**Cause**: It compared only the hosts' ids and names.

**Fix**: The daemon reports its loaded settings to root and to its own user. `doctor` compares all of them and the keys'
fingerprints, and names the differences, also those that await a restart.

**Cost**: With a daemon of 0.5.0 the check warns that it cannot compare the settings.

**Tests**: `CliAdministrationTest.DoctorNamesEverySettingThatTheDaemonHasNotLoaded`.
The script is `tests/reproductions/operations/doctor_accepts_unloaded_cluster_file.py`.
