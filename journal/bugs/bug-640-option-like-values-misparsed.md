# K640: An option's value that looked like an option was changed

Status: fixed

Severity: wrong answer

**Found by** a model-run check of a lead from the independent tests.

**Symptom**: `coflow gather -r --x=` got the request `--x` and an empty shard. After the value `--`, `--request=` took
the next argument. A positional `++` was dropped.

**Cause**: The pass that prepares arguments for CLI11 did not know which of them are values. CLI11 takes `++` for the
end of a subcommand.

**Fix**: The pass follows the subcommands and copies the value of every option unchanged, in `coflow`, `coflowd` and
`coflow-grpc`. A positional `++` is refused unless it follows `--`.

**Cost**: None.

**Tests**: `CliLiteralArgumentsTest.AcceptsValuesThatLookLikeOptions` and
`CliLiteralArgumentsTest.DoesNotDropAPositionalOfTwoPlusSigns`.
