# U15: A damaged log record stops the daemon's start

Status: open
Severity: hang

**Found by** the check with an operator, which empties such a directory.

**Symptom** The start fails, and names the file and the offset. That also follows a live backup that lacks a segment. The host stays down until an operator moves the directory aside, and then fetches its flows.

**Cause** The damaged frame can have any record: a release, the drop of a group, or a vote. Damage to a payload no longer stops a start ([K818](bug-818-daemon-starts-with-damaged-flow.md)).

**Options that were rejected**

| Option | Reason |
|---|---|
| Skip the frame | A lost drop revives released flows, and a lost vote lets two daemons commit |
| Keep the log up to the frame, with a new directory id | The start then deletes the later records and their blobs. They can be the last copies, and the error may be in a cable or a mount |
| Move the files aside, and start empty | That needs space for both. With no other host, or with damage on many, each would silently forget everything, where an operator can still repair the files |

The manual promises that such a start modifies nothing. The other hosts restore two copies meanwhile, as for any host that is down.

**Tests** `KnownLossTest.DaemonStartsWithADamagedLogRecord` is expected to fail.
