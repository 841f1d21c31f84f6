# K1270: A joiner can take the id of a listed host, and answer for it

Status: fixed
Severity: wrong answer

**Found by** the independent check of joining, before its release. A cluster file listed id 49602, and that host was down. A joiner got the same id from a seed that was itself a joiner.
A gather by host then returned the joiner's reply as complete. When the listed host returned, the joiner kept the id, because it had started earlier.

**Cause.** Only a listed seed knows the cluster file, and nothing told a joiner from a listed host with a high id. A reload that added a joiner's id to the file had the same effect.

**Fix.** A joiner says that it is one, in its Pongs and in its record. A listed host verifies no joiner for an id that its file lists or declares removed, and forgets one at a reload.
It tells the joiner so in the handshake, and by a tombstone with the state `kRefused`, which also reaches a joiner that meets no listed host. A joiner always yields to a listed host's record.

**Tests.** `DirectoryTest.JoinerNeverAnswersForAListedHostThatIsDown`, `DirectoryTest.JoinerGivesUpAListedIdWithoutMeetingAListedHost` and `JoinerTest.GivesUpItsIdWhenTheClusterFileListsIt`.
