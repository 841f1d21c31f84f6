# K34: Log lines were written into stored flows

Status: fixed

**Found by** the independent, model-run test of field failures
(`tests/reproductions/field/closed_stderr_corrupts_flows.py`).

**Symptom** Daemons that were started with `2>&-` wrote log lines into both copies of a flow.

**Cause** A blob got descriptor 2.

**Fix** `ReserveStandardDescriptors` occupies each closed descriptor from 0 to 2. The daemon, the command and the client
libraries call it before they open anything. The store also calls it before it opens a file, because the job of an embedded
node can close one later.

**Cost** Two system calls for each file that the store opens.

**Tests** `test_closed_standard_descriptors_are_not_reused`, `test_closed_standard_error_of_an_embedded_node_is_not_reused`
and `test_closed_standard_descriptors_of_the_cli_are_not_reused`.
