# K2241: During an upgrade, `drain --rack` exits with 0 without a silent joiner

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the last fixes for replicas, releases and shards. It remains of [K2126](bug-2126-rack-drain-omits-cut-off-joiner.md): release 0.7.0 drains no joiner of a rack.

**Symptom** A joiner is silent while a listed host restarts from 0.7.0, and the other listed hosts still run that release. `drain --rack` on the upgraded host exits with 0 and does not name the joiner, which
serves again after its pause. On an upgraded joiner that has kept running, the command exits with 11.

**Cause** From a reading of the code: the record that the fix of [K2188](bug-2188-upgrade-forgets-silent-joiner.md) keeps for that joiner has no rack. `ListRackHosts` takes it for a host outside the rack, although its rack is unknown.

**Fix** The command fails while such a host is a member, which is for at most 10 minutes. Including it would drain a host of another rack.

**Tests** Only a script, since it needs release 0.7.0: `operations/rack_drain_after_upgrade_omits_silent_joiner`.
