# K441: After its voters' disks were replaced, a reused host id loses its flows when another host's backup is restored

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** B4, S3, O15. A host is drained and declared removed, the other hosts get new disks one at a time, and a new host takes
the id. One other host is then restored from a backup that precedes the removal. The new host logs `another daemon has run as
host 2`, and the restart that `docs/operations.md` advises erases all of its flows and their second copies. Every gauge is 0,
also `flows_lost`. This is what remains of K302.

**Cause.** The fix of K302 keeps the removed owner's ballot at its voters, but nothing replicates that ballot again. It ends with their
disks, and presumably also when they are removed. The new host then starts at epoch 1, below the backup's watermark and `erased_version`.

**Fix.** The new host starts its own history (K52), so no version of the removed host supersedes its facts. It merges what the
restored voter knows, as it would after a lost disk.

**Cost.** If every voter has lost the record of the removal, a restored voter could bring back manifests of the removed host, until the fix of K446.

**Tests.** `QuorumTest.RestoredVoterOfARemovedHostDoesNotOverruleTheNewHostWithItsId`, `operations/reused_host_id_after_disk_replacements`.
