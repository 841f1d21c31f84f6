# K306: A file of up to 64 KiB that is modified while it is read is sent as a mixture of versions

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/clients`.

**Symptom.** A16: a file of up to 64 KiB that is modified while it is read is sent as a mixture of versions. Another process keeps rewriting the file, with all bytes "A" or all bytes "B". `send_file` must refuse a file that is modified while it reads it. For a small file it checks nothing, so a coflow completes with both letters. The control replaces the file by a rename, which modifies no open file.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/clients/small_file_is_sent_torn.py`, expected to fail.
