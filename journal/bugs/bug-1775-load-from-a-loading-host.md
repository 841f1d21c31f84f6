# K1775: A host that loads from a loading host reports served shards as absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** A second joiner behind a joiner with a lossy path got "no host serves shard 0" with 10 s left. So did 2 of 250 gathers when 10 of 16 hosts restarted together.

**Cause.** After four failed or incomplete pulls, the directory counted as loaded.

**Fix.** `DirectoryLoader` ends a load only on evidence, and an overdue load gives `unavailable`. An only seed waits 3 s for its cluster. See [absent and unknown](../directory-absent-and-unknown.md).

**Tests.** `AbsenceTest.JoinerOfALoadingSeedWaitsForThatLoad`, `.HostsThatRestartTogetherLoadFromThoseThatKeptRunning` and `.OnlySeedWaitsForTheOtherHostsAfterItsRestart`. Script: `operations/loading_seed_gives_empty_directory`.
