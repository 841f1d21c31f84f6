# U37: An idle daemon with a duplicate id is not reported, and `doctor` passes missing labels

Status: fixed
Severity: other

**Found by** reading the code.

**Symptom** A second daemon starts with the id of one that has no data directory and no job. No counter moves. Separately, `doctor` passes the racks on a host without labels, although other hosts have loaded some.

**Cause** A duplicate shows only when the replaced daemon sends a datagram. `doctor` asked no other host unless its own had labels.

**Fix** When a listed host restarts at another address without a clean stop, its peers send one Ping to the old address. `doctor` always compares the labels.

**Tests** `test_an_idle_node_with_a_duplicate_id_is_reported`, `RackCheckTest.NamesMissingLabelsAndTooFewRacks`.
