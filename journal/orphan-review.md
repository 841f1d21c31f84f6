# The review of copies

## Problem

A holder found its orphans through routine heartbeats, 40 coflows every few seconds. With thousands of coflows, `orphans export` succeeded with a fraction of them, and `prune --all` later erased the rest
([K1741](bugs/bug-1741-export-after-start-omits-orphans.md), [K1726](bugs/bug-1726-recovery-reveals-orphans-slowly.md)). The same delay kept live copies listed after a removal was undone.

## Decision

A start, a change of `removed_host_ids` and a new generation start one sliced pass over the receiver's copies. It applies or reverts the removal, and queues each set of an earlier generation. Heartbeats name
the queue first, and each response starts the next. The daemon reports the receivers whose pass or queue is unfinished, and itself while it has holdings that the catch-up has not loaded.

A receiver does not respond if it needs every copy, and "no response" must not mean "checked". So such a heartbeat ends with a key that no coflow has. The receiver calls that obsolete only once it has caught up and a quorum has
confirmed it, which makes the response complete. Receivers of 0.6.0 and 0.7.0 do the same, so no frame changed.

| Option | Verdict |
|---|---|
| Count the queue in `unrepaired_flows` | Not built. A holder could then not show that it has mirrored the copies of a receiver without a quorum |
| Wait for silent receivers too | Not built. The export is needed most while a receiver is down, and its copies are no orphans before it responds or is removed |
| `prune --all` erases only what an earlier command has listed | Not built. It needs state between commands, and refuses a first prune |

## Cost

One commit of the receiver for each 39 coflows of an earlier generation. While a receiver responds but has no quorum, the commands wait 10 s and fail. `list` and `export` still do what they can,
and `--receiver` or `--coflow` lets `prune` free space.

A coflow that the receiver still holds as undecided at the check, and calls obsolete later, is found by the routine heartbeats.
