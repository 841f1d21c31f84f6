# K62: zero-padded numbers were octal

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: `--shard-ids 010` queried shard 8.

**Cause**: CLI11 converts with `strtoull` in base 0, which also wraps negative values and saturates. It reads an empty
value as 0 or absent, so `prune --owner ""` had no owner filter.

**Fix**: `ParseCommandLine` requires a decimal integer for the integer options of `coflow`, `coflowd` and `coflow-grpc`.
The separate programs under `lab` keep CLI11's conversion.

**Cost**: Hexadecimal values, which were undocumented, are refused.

**Tests**: `CliTest.RefusesMalformedIntegers` and `CliLiteralArgumentsTest`.
