# K622: A host cannot finish a restart while other processes have filled its witnesses' disks

Status: open
Severity: other

**Found by** a model-run reading of the manual, where it is a limit. It is what K127 and K523 leave.

**Symptom.** O18. The restarted host fails each `Read` and `Release` with `unavailable` until space is freed outside the daemons. Nothing is lost.

**Cause.** The host needs its witnesses' synced votes to tell its disk from an old one. The headroom is only free space, so another process can take it.

Release 0.5.0 kept no headroom, so hosts that it has filled are in this state after their upgrade. `store/upgrade_of_two_full_hosts` shows that 1 MiB of free space ends it.

**No fix was built.** A vote that is not synced would let two daemons of one host commit. The log's allocated reserve could hold a few votes,
but they would have to overtake blocked records, and the core counts only a prefix of the log as durable.

Votes alone would not suffice. The owner goes on writing facts while its witnesses refuse them, and its catch-up must commit every
fact that differs, so no fixed reserve covers it. A fix needs a `Read` that precedes the catch-up, after a read quorum has shown that
it has no newer version of that coflow's facts. That was not built either, and a `Release` would still fail.

**Tests.** `tests/reproductions/history/filled_witnesses_block_restart.py`, expected to fail.
