# K2120: A joiner that is cut off raises no alert, and passes `coflow doctor`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the alert rules, in a running Prometheus. Release 0.7.0 has it too.

**Symptom** A firewall drops a joiner's datagrams, so its shards lose a replica. `CoflowPeersUnreachable` is pending for 20 s, and never fires. On the joiner, `/health` gives 200, and `coflow doctor` exits with 0
and shows `ok peers: no other host to probe`. A listed host in that state raises the alert and fails `doctor`.

**Cause** `Peers::CountUnreachablePeers` counts only listed and published hosts, and a silent host leaves the directory 5 s after its suspicion. The joiner so forgets every other host, although it keeps sending them digests.
`doctor` probes the same hosts.

**Fix** A joiner without any live peer counts its lost seeds and listed hosts in `unreachable_peers`, and `doctor` then fails.

**Tests** `test_commands_do_not_take_a_silent_seed_for_an_absent_one`, and `operations/cut_off_joiner_raises_no_alert`.
