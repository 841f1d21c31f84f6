# K135: A path MTU of at least 576 bytes does not stop transfers

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S25: a path MTU of at least 576 bytes does not stop transfers. The network silently drops IP packets above --path-mtu. A coflow has 400 small flows to a receiver other than its lead. With --control, the path MTU is 1280.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/small_path_mtu_flow_list.py`, expected to fail.
