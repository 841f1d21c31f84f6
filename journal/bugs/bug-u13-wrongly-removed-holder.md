# U13: If a holder is wrongly in `removed_host_ids`, `Read` reports `data_loss` although the bytes exist

Status: open
Severity: wrong answer

**Found by** the simulator's `durability` campaign.

**Symptom.** A receiver has lost its disk, and the holder is stopped and declared removed, with its disk intact. `Read` gives `data_loss`. It returns the flow once the holder is listed again.

**Cause.** No running host can tell a stopped holder from a destroyed one: both send nothing, and every other disk and cluster file is the same in both cases. The declaration is the
only evidence. Without trusting it, a flow whose two disks are really gone would give `unavailable` for ever. Deleting the entry without the declaration gives that answer.

**Options that were rejected.** Answering `unavailable` for `copy_retention` after the declaration only postpones the wrong answer, and delays every right one. A removed holder that still runs does send datagrams, but a host drops those
before it authenticates them. Without a handshake, a replay could keep `Read` from ever ending, and a handshake would give a removed host a part in the cluster. Neither helps with a stopped holder.

**Remedy.** List the holder again. Nothing is erased meanwhile, and the error says that a host in `removed_host_ids` may still have the flow.

**Tests.** `history/wrongly_removed_holder_reports_data_loss` is expected to fail.
