# U38: `recover` can wrongly say that other hosts have later facts

Status: fixed
Severity: other

**Found by** a review of the simulated operator, which follows the message and so hides it.

**Symptom** A daemon catches up on a new directory, and loses its voters before a set names that. `coflow recover` asks for a restart, because "other hosts have facts that this daemon lacks".

**Cause** One check covered both later facts and a set that names another directory. The second is also true of the directory that this daemon has replaced.

**Fix** That case has its own message. The restart is still needed, since a daemon on the named directory may have run meanwhile.

**Tests** `DirectoryVoteTest.RecoverOnAnUnnamedDirectoryClaimsNoLaterFacts`.
