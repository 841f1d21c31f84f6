# K260: `coflow release` on a host that was no receiver reported success

Status: fixed

Severity: other

**Found by** a lead of the independent, model-run tests of 0.5.0.

**Symptom**: It printed "released all flows", while the flows stayed at their receiver.

**Cause**: The library's `Release` also succeeds on a host that receives nothing.

**Fix**: If the host lists no inbound flow, the command first asks with a `Read`, and exits with `not_found` if the
coflow has succeeded without a flow for this host.

**Tests**: The CLI test that runs `release` in `tests/cli/transfer_test.cc`.
