# K1900: The mirror of a lost receiver's flows stays in its holder's rack after a partition has healed

Status: open
Severity: lost data

**Found by** the independent, model-run test of the core.

**Promise** Z1: copies that had no other rack "move as soon as they can", and a rack then counts as one host.

**Symptom** Twelve hosts are in four racks. A receiver fails with its disk while the rack of its holder is cut off for 15 s. The holder mirrors its copies to the other hosts of that rack.
After the heal they stay there for as long as the receiver is down: `rack_exposed_flows` was unchanged 60 s later, with every repair gauge at 0. When that rack then loses its disks, `Read`
on the returned receiver gives `data_loss` for every acknowledged flow.

**Cause** `CopyMirror::AdvancePass` (`src/core/retention/copy_mirror.cc`) sets `has_single_rack_copy`, but only the gauge reads it. A finished pass starts again only for a new copy, a silent, refusing or restarted partner,
a drain or a reload. Nothing starts one when another rack responds again. By the code, refusals of the other racks' hosts, as on full disks, have the same result.

**Fix** Repeat the pass, with a backoff, while `has_single_rack_copy` is set and a candidate in another rack responds.

**Tests** `tests/reproductions/fleet/mirror_stays_in_one_rack.py`: broken in 3 of 3 runs; the control held in 2 of 2.
