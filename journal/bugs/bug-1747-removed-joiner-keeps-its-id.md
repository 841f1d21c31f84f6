# K1747: A running joiner keeps an id that is declared removed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** The joiner ran on, cut off from the listed hosts.

**Cause.** They dropped the datagrams of a removed id, and so sent no refusal.

**Fix.** They answer such a datagram with the refusal, and a Ping with a Pong first, since the joiner accepts a refusal only from a verified host.

**Tests.** `DirectoryTest.JoinerGivesUpARemovedId`. Script: `operations/removed_joiner_keeps_its_id`.
