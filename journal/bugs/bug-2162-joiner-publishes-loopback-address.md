# K2162: A joiner on its seed's machine publishes a loopback address

Status: fixed
Severity: other

**Found by** reading the manual, which told the user to pass `--address`.

**Symptom.** A job joins through `localhost`, and other machines cannot call its shards.

**Cause.** A joiner publishes the source address that its seed sees.

**Fix.** If the joiner has bound all addresses, the seed replaces a loopback source with its own published name or local address. Both need this release.

**Tests.** `JoinerTest.JoinerOnItsSeedsMachineDoesNotPublishALoopbackAddress`.
