# U37: An idle daemon with a duplicate id is not reported, and `doctor` passes missing labels

Status: partly fixed
Severity: other

**Found by** reading the code.

**Symptom** A second daemon starts with the id of one that has no data directory and no job. No counter moves. Separately, `doctor` passes the racks on a host without labels, although other hosts have loaded some.

**Cause** A duplicate shows only when the replaced daemon sends a datagram. `doctor` asked no other host unless its own had labels.

**Fix** When a listed host restarts at another address without a clean stop, its peers send one Ping to the old address. `doctor` always compares the labels.

**What remains** The duplicate stayed unreported in 3 of 10 runs. By the code, the response to that Ping is not challenged if it arrives within `kChallengeInterval` of the new daemon's handshake,
and an idle daemon sends nothing more. No fix of that has been tried.

**Tests** `test_an_idle_node_with_a_duplicate_id_is_reported`, which is marked as expected to fail; `RackCheckTest.NamesMissingLabelsAndTooFewRacks`.
