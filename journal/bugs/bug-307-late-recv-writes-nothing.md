# K307: `recv` of a coflow that finished late wrote no flow, with the usual exit status

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom**: If the daemon died while `recv` verified the flows, it wrote nothing and exited with 3, as it does after
writing every flow.

**Cause**: It learns `finished_late` from a separate listing, and ignored the failure of that listing.

**Fix**: If the flows may be whole, that failure is now the error of `recv`, with the command to repeat.

**Cost**: None.

**Tests**: `test_recv_fails_if_it_cannot_tell_whether_the_coflow_finished_late`. The script is
`tests/reproductions/clients/late_recv_writes_nothing.py`.
