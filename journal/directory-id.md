# The id of a data directory

## The problem

A witness voted by its host id. A host that came back on a restored backup therefore voted as if it had every write that it had acknowledged,
and two such hosts, or one and an empty disk, made a quorum that undid releases and lost manifests (K1, K2). Catching up cannot fix that,
since it needs a quorum of replicas that are known to be current. The daemon has to notice by itself that its directory is not the one that it left.

Nothing in the files' contents can show that, because a restore brings back all of them. What a copy cannot preserve is the inode.

## The design

`directory_id` holds a random id, the inode number and birth time of itself, the directory and the last segment, a position of the log, and whether the stop was clean.
A start keeps the id only if the inodes match and the log reaches that position. Each part closes one case:

| Part | Without it, this keeps the id |
|---|---|
| The file's inode | `rm -r` and `cp -a`, `tar`, `rsync`, a swapped directory |
| Its birth time, or else its file handle | The same on ext4, which gives a new file the number of the one just deleted |
| A new inode at each start, at a clean stop, and while the log advances | `cp -a backup/. data` and `rsync --inplace`, which write into the existing inode |
| The directory's inode | A backup of hard links (`cp -al`) |
| The segment's inode | A plain `rsync` into the directory of a daemon that crashed within a second of the backup. It skips the unchanged file, and renames a copy over the segment. With two emptied disks beside it, seed 9101 of the `disasters` mix on three hosts turned a success into a miss |
| The log's position | A restore of the segments alone; a backup that is copied over a running daemon, which would then rewrite the file |

The file is written as `directory_id-new`, synced and renamed, so after a crash the old or the new file names its own inode. On a full disk it is overwritten in place
instead, and the replacement is retried each second. The id is therefore never changed for lack of space.

## Options

| Option | Result |
|---|---|
| Rewrite every 10 s, as first planned | A backup of an idle daemon stays valid until 10 s after the next commit, however old it is. So the first change after a pause starts a rewrite at once, and later ones at most once a second |
| Rename an empty marker file in every commit | Closes that last second, except after a power loss. Not built: a name that keeps vanishing makes `cp`, `du` and `chown -R` of a live directory fail, and the rename is on the path of every commit |
| Compare `ctime` | It is the one attribute that an overwrite in place cannot restore, but `chown` and relabelling change it too, and `fdatasync` does not persist it. A power loss of the fleet could then change every id. Not built |
| The log's last sequence as its position | It decreases when compaction removes the latest records and their drops, which would change the id of a healthy directory. A segment's index and offset do not |
| A counter in place of the random id | Two restores of one backup would get the same value |

## Wrong guesses

- The rewrite first ran on the blob lane. With the simulator's 20 s syncs, a recomputable coflow of 3 MB, which needs no sync, took 40 s behind it. It has its own thread now.
- The inode number seemed enough where there is no birth time. On ext4 with 128-byte inodes, 5 of 10 restores kept the id. The file handle includes the inode's generation, and with it none does.
- An overwrite in place seemed to need no space anywhere. btrfs refused one of this small file on a full disk. A new id then stays in memory until there is space, and a restart before that takes another.

## Measurements

`lab/audit/check_directory_id.sh` runs a real daemon on loop devices (Linux 7.3, one VM). For each file system it checks that the id survives a crash, `chown`, a rename, a remount,
`coflow adopt` and a full disk, and that it changes after five kinds of restore, each from a backup of the stopped and of the running daemon.

| File system | Compared | Result |
|---|---|---|
| ext4, XFS, btrfs, tmpfs | Inode number and birth time | All as expected (tmpfs has no remount) |
| ext4 with 128-byte inodes | Inode number and file handle | All as expected |
| overlayfs, with its layers on one or on two file systems | Birth time only, since it need not keep inode numbers across mounts | All as expected |
| NFS, ZFS, F2FS | Inode number, and birth time or file handle | Not tested |
| FUSE and others without birth times | Only the log's position | Restores go unnoticed, and `coflow doctor` warns |

A rewrite takes 1.7 to 2.4 ms on ext4 (a Python model of the same calls; medians of three runs). Its cost to commits was not resolved on that machine, which other builds were loading.
A loop of 4 KiB overwrites with `fdatasync` had these latencies, in three alternating runs of 8 s:

| Beside it | Median (µs) | 99th percentile (µs) |
|---|---|---|
| Nothing | 191, 218, 205 | 702, 2,353, 826 |
| A rewrite each second | 184, 222, 253 | 577, 2,986, 1,818 |
| A rename in each commit | 190, 246, 264 | 496, 3,797, 4,102 |

## What remains

These restores leave the same inodes and a consistent log, and so count as block-level rollbacks, after which the operator must delete the file:

- a snapshot of a volume, a file system or a virtual machine;
- a backup of a running daemon that is written into the existing inodes, or that has a later segment than the file names, if the daemon crashed before its next rewrite. That follows the next commit at once, or within a second under load;
- a copy in place, if the disk has been too full for a new file ever since the backup.
