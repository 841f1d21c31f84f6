# K401: A blob that cannot be opened is never rebuilt, and all gauges stay 0

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promises S3 and S5. Each `openat` of one blob fails with `EIO` or `EUCLEAN`, as with a damaged inode. The
scrubber gets that error once a second, but reports and repairs nothing. If the blob is the second copy, the loss of the
receiver's disk 45 s later loses the flow. If it is the receiver's, `Read` fails with `unavailable` for good, although the
second copy is intact. The same errors from `pread` are repaired at once.

**Cause.** `ConvertMissingFile` turns only `ENOENT` into `kDataLoss`. `MakeSystemError` gives these errors `kUnavailable`,
which `Scrubber::Range::Verify` takes for inconclusive however often it repeats. `CopySender::HandlePortEvents` and the
client's repeated `Read` test for the same code.

**Fix.** A failed open of a blob or a segment is a failed read, unless descriptors or memory are lacking. A damaged inode can
be neither rewritten nor removed, so a receiver writes the flow to a file with another name, and a start tolerates the old one.

**Cost.** A suffix in that file's name. The first transfer of the replacement is repeated.

**Tests.** `LostCopyTest.BlobThatCannotBeOpenedIsRebuilt`, `store/blob_open_error_is_never_repaired`.
