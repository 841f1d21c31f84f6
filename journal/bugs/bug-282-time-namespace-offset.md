# K282: a failed read of `timens_offsets` gave an offset of 0

Status: fixed
Severity: wrong answer

**Found by** reading the code, in the independent, model-run test of the clients.

**Symptom**: A client or a daemon in a time namespace that lacked a descriptor at a connection would convert every
deadline wrongly.

**Cause**: Any failure to open the file meant "no namespace".

**Fix**: A lack of descriptors or memory fails the handshake. The daemon reads its offset when it starts, and after a
failure refuses connections until a further read succeeds.

**Cost**: None.

**Tests**: `TimeNamespaceTest.LackOfDescriptorsIsAnError` and
`ClientServerLimitTest.RefusesClientsUntilItHasReadItsClockOffset`.
