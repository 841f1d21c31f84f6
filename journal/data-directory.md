# Trusting the data directory

All figures are from processes on one shared 32-core VM with ext4. The tests are in
`tests/python/test_data_directory.py`; they use only public interfaces, so they also run against 0.3.0.

## Whose directory is it?

A daemon that was started on another host's directory served that host's flows as its own, with the
status `complete`. No log record names the host that wrote it.

The host is easy: its id, which is what records and specs refer to. Its name may change. The cluster
has no id, and these were the candidates. Only the last was built.

| Identify a cluster by | Problem |
|---|---|
| A hash of the host list | Adding a host would lock every other host out of its data |
| An overlap of names and addresses | Test and staging clusters reuse both |
| A `cluster_name` in the cluster file | Existing files have none, and a copied file keeps it |
| A random id in the key file | Existing key files have none, and each host would have to derive the same one |
| The fingerprints of the current keys | A host that is down during a rotation shares no key with its directory afterwards, and the manual allows that |
| The fingerprints of the current and the removed keys | A key file that is generated anew while a host is down looks like another cluster |

That last case cannot be told from another cluster by any rule, so the refusal says which file to
delete. `coflow key remove` leaves the fingerprint in the key file. The directory is also updated at
each reload, which covers a key file that is edited by hand.

The record is a file of its own and not a log record, so that it is checked before recovery modifies
anything, and so that an operator can read or delete it. A directory of 0.3.0 has no record, and the
first host to open it adopts it: a swap during the upgrade itself is not detected.

## Is the data still there?

After `rm data/*`, writes and syncs of the open log kept succeeding, and acknowledged flows were gone
at the next start. The test damages the directory in seven ways, with small flows and with blobs;
0.3.0 acknowledged the flow in 12 of those 14 cases.

| Option | Result |
|---|---|
| `st_nlink` of the synced file | Misses a rename, a moved directory and the other segments, without which a start is refused |
| inotify | A user gets 128 instances by default, fewer than the daemons of a test cluster |
| The file's `mtime` | Would also catch an overwrite, but NFS and FUSE change it at write-back, so a healthy daemon would stop |
| After each sync, `statx` of every segment's **path**, compared with its inode and size | Built |

Three cases needed more:

- A truncation is hidden by the next write, which extends the file over a hole. So the size is checked
  before each write.
- `cp backup/* data/` keeps the inode, and a prewritten segment keeps its size. So the log reads back
  the header of its previous frame. That is a hit in the page cache. A log that writes directly, from
  64 MiB/s, does it only once for each segment. The first version forgot the previous frame at a rotation,
  and the test caught that only in its second run. An overwrite of only an older segment is not detected.
- After `mv data old; mkdir data`, the store would have created and removed files in a directory that
  it had not locked. It now resolves names against the locked descriptor.

The daemon does not exit: it reports a write error, as for a full disk. Gathers need no disk, `doctor`
can name the cause, and renaming the directory back resumes the writes.

## A single damaged flow

A missing blob does not prevent a start, so it must not stop the whole store either. But the core never
learned of one, nor of a bad block: every `Read` gave `data_loss` while the sender still had the copy.

- Reporting missing blobs from the directory monitor would have needed a new event through `Store`, and
  would have missed bad bytes, which only the client's checksum sees.
- Letting the client name the damaged flow needs a round for each flow of a damaged segment.

So the client repeats a failed `Read` with `verify_storage`, and the node's `Scrubber` verifies those
flows itself. It also reads the last byte of 256 blobs a second. Both reuse the payload read as their only
effect: the payload is a list of results, and reading it runs the checks. A damaged flow becomes
`kMissing`, from where the repair after a lost disk takes over. Holders do not check their copies.

## Start time

A start read and verified the whole log on one thread. `recovery_bench DIRECTORY 6` writes 6 GiB in
commits of 80 KB and recovers it from a cold page cache, at a load average of 20:

| Recovery | Seconds, three runs |
|---|---|
| One thread, every payload verified, as in 0.3.0 | 16.5, 10.5, 12.7 |
| One thread, only the newest 256 MiB verified | 5.1, 7.7, 6.6 |
| 16 threads, every payload verified | 2.3, 1.7, 2.1 |
| Both changes | 1.7, 1.6, 1.7 |

The guess was that skipping payloads would give nearly everything. It gives a factor of two, because
each frame's offset comes from the previous header, so the scan becomes a chain of small dependent
reads. Threads give more on this disk. Skipping stays for disks whose limit is bandwidth, though the
kernel's read-ahead still fetches about a third of the skipped bytes. Turning that off was not tried;
it would slow a log of tiny frames.

Every block is verified again when it is read, so skipping cannot produce wrong bytes. The newest part
is still verified, so a small damaged log refuses to start as before.
