# K61: `serve` changed its program's arguments

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: `serve -- grep -c '[0-9]'` ran grep with `0-9`.

**Cause**: CLI11 reads a bracketed argument of a list as a list. It also takes the next argument as the value of
`--request=`.

**Fix**: `AddArgumentList` takes PROGRAM and SHARD literally, and `ParseCommandLine` gives `--name=` an empty value. An
empty `--reply-file` is an error.

**Cost**: None.

**Tests**: `CliLiteralArgumentsTest.PassesArgumentsAndPaddedNumbersUnchanged`.
