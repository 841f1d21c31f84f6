# K1780: With many users, no host can join over a path with an MTU of 1,400

Status: fixed
Severity: other

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** The start failed with "the seed has not responded".

**Cause.** The response filled a datagram of `mtu` bytes.

**Fix.** After a joiner's first two requests, copies for MTUs of 1,280 and 576 follow it. A joiner that gets only such a copy inherits fewer `[[users]]`.

**Tests.** `JoinerTest.JoinsOverAPathThatDropsTheFullResponse`. Script: `operations/small_path_mtu_blocks_join`.
