# K2126: `drain --rack` exits with 0 without a joiner that has never responded to it

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. It remains of K1744: release 0.7.0 drains no joiner of a rack.

**Symptom** A joiner of the rack is cut off when the command starts. Once it has left the directory, the command exits with 0 and does not name it. After the heal it serves again. The manual says that a host
that does not respond counts as not drained. `undrain --rack` likewise exits with 0, and leaves such a joiner without its shards.

**Cause** `DrainCommand::UpdateHosts` drops each joiner that the directory no longer lists, whether it has stopped or has only become silent.

**Fix** The rack includes each silent joiner for as long as the directory counts it as a member, which is 10 minutes.

**Cost** A drain waits for that long after a joiner of the rack was killed.

**Tests** `test_drain_of_a_rack_waits_for_a_silent_joiner`. Script: `operations/rack_drain_omits_cut_off_joiner`.
