# K135: A path MTU of 1,000 bytes stopped a coflow with a long flow list

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: No byte of 400 small flows was transferred.

**Cause**: The list travels in datagrams of up to 1,280 bytes, and its loss started no probe of the path. One frame with
large flow ids could also exceed the smallest MTU.

**Fix**: A repeated request for the same part of a list starts the probe, and a frame has only as many flows as fit the
path.

**Tests**: `FlowListMtuTest.LongListPassesASmallPathMtu`; `tests/reproductions/status/small_path_mtu_flow_list.py`.
