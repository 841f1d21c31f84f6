# K282: a failed read of `timens_offsets` gave an offset of 0

Status: partly fixed

**Found by** reading the code, in the independent, model-run test of the clients.

**Symptom**: A client in a time namespace that connected with its last free descriptor would convert every deadline
wrongly.

**Cause**: Any failure to open the file meant "no namespace".

**Fix**: A lack of descriptors or memory fails the handshake. The daemon, which reads its own offset once at its first
connection, still assumes 0 then.

**Cost**: None.

**Tests**: `TimeNamespaceTest.LackOfDescriptorsIsAnError`.
