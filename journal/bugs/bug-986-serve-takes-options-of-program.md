# K986: Without `--`, `serve` removes those arguments of its program that it knows as options

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the clients.

**Symptom.** L1: `coflow serve search echo --json query` ran `echo query`.

**Cause.** CLI11 accepts options between positional arguments.

**Fix.** The command is refused unless the program and its arguments are the end of the command line.

**Cost.** `coflow serve NAME cat --threads 4`, a form that the manual never showed, is now an error.

**Tests.** `CliLiteralArgumentsTest.ServeRefusesAnAmbiguousOptionAfterItsProgram`. Script: `clients/serve_takes_options_of_program`.
