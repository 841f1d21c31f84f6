# K982: Four read errors in a row during a start erased the last replica of a manifest

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the store and gathers.

**Symptom.** S3, as in K404: one of two hosts had lost its disk, and the other dropped its intact manifest.

**Cause.** The four attempts of K404 take microseconds, and their failure counted as damage.

**Fix.** Only a checksum mismatch is damage. An I/O error in any payload that the replay needs fails the start, as one in a frame header
does. Keeping the records on disk would not do: the next watermark makes them look erased.

The failing start also writes nothing to the log. Otherwise the record by which a replica with unreadable facts gives up its vote could become durable
before the exit. In 6 of 16 runs of the script, the intact host then needed `coflow recover`.

**Cost.** A sector that stays unreadable stops the daemon until its directory is moved aside.

**Tests.** `DiskFailureTest.ReadErrorDuringTheReplayFailsThatStartOnly`, which fails without the fix. Script:
`store/short_read_outage_discards_manifest`.
