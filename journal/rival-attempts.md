# Rival attempts of one flow

Since 0.4.0, [witnessed manifests](witnessed-manifests.md) replace the recovery that this entry describes.

All seeds are from the simulator's campaign, at bbaf7fb unless stated. Seeds 113566 to 227131 gave violations in 17
seeds; the list of only the last 6 was kept, and the ones about P1 are below.

## The second copy of a refused attempt (seeds 113566 and 216980)

A flow within one host is copied to a backup host before it is offered. A rival from another host
could win during the copy. The backup then stayed until its first poll, 1 s later. If the receiver
lost its disk and every sender that knew the manifest crashed, a read without a status returned it.

| Option | Result |
|---|---|
| Withdraw the backup after the refusal | Not built: the backup still exists between the coflow's completion and the withdrawal |
| Copy only after the acceptance | Not built: the coflow could complete with one copy |
| **Decide before the copy** | Both seeds pass. An attempt that is arriving refuses the local one at once. A local one that is being copied refuses later Offers, or ignores them until the list is known, because a receiver without the list may yet learn that it is recovering |

## An acknowledged blob was replaced (seed 187928)

This lost data with intact disks, within the fault model. After a power loss, a blob whose outcome
was not yet synced is read back before it counts as stored. Meanwhile it had no sender, so it looked
abandoned, and a rival's Offer replaced it. Its own sender had crashed. Now a flow that has all of
its bytes is never abandoned.

## Both attempts refused (seed 186433)

Attempt B was refused. A's sender restarted, a stale Offer of B replaced A, A was refused, and B's
sender withdrew. Refusing only once the winner is stored was rejected: a rival would more often be
unanswered at the completion, which is the case below. Only a *replacement* now refuses no rival until
it has all of its bytes, so A takes over again at its next poll.

## Refused before the receiver knew that it was recovering (seed 318193, at b394f43)

This also lost data within the fault model. The receiver reported attempt A as synced and lost its
disk. Rival B reached the new incarnation first, and A got `conflict` just before the lead's
`complete` arrived. A receiver without the list now refuses nothing: it gives no answer, so the sender
asks again, unless the answer must carry a low priority.

## An attempt sent after the disk was lost (seed 394216, at b394f43)

The job sent other bytes to the restarted lead, which copied them, and lost its disk again. Both
copies then looked alike. A short coflow of an earlier incarnation can accept nothing new, so such an
attempt is no longer copied. Without a manifest, an attempt whose first Offer is a poll, and so was
accepted by an earlier incarnation, also replaces one that is new.

The seeds of this file replay only at their commits. Each case has a test in `RivalAttemptTest`, and
all six fail at bbaf7fb.

## What remains (seed 218545)

A rival's sender has had no answer, the coflow completes, the lead loses its disk, and the accepted
sender crashes. The rival's Offer is then exactly what the sender of an accepted attempt would send
had the lead lost its disk directly after completing, and that attempt must be readable. Telling them
apart needs an acknowledged receipt from every sender before `complete`: one more round trip and two
more datagrams for each flow. `guarantees.md` states the limit instead.

## Attempts sent after both copies were lost (seeds 611439, 832114 and 940202)

About one seed in 50,000 lost both copies of a flow, and its job then sent other bytes, which a read without a
status returned. That is beyond the fault model, but there the design asks for an error, not other bytes.

| Option | Verdict |
|---|---|
| The receiver leaves out flows whose first Offer reached this incarnation | Not built: a replay of the accepted attempt's first Offer looks the same, so it would lose data within the fault model |
| Refuse only Sends on the lead's own host | Not built: the rival of seed 940202 is on another host |
| **The Offer says that its sender has known only one incarnation of the receiver since the Send** | Chosen. No earlier incarnation can have accepted such an attempt. A receiver with neither the list nor a manifest does not take it |

The flag is wrong only while the sender has not yet noticed the restart, and the refusal is provisional, so
the Offer that follows the greeting is taken. 0.2.0 ignores the bit. The cost is that the *same* bytes, sent
again after both copies were lost, are left out too unless some host has the manifest. I first rejected the
flag for that, and changed my mind when it was the only kind of violation left in 60,000 seeds.

The first version lost acknowledged data, and 70,000 seeds did not show it; an independent reading did. A
backup's host that had lost power read its copy only after greeting the new incarnation, and so called the only
copy fresh. A backup is now fresh only for the incarnation that took the Send.

A rival still passes for an old attempt if the receiver restarts once more after it was sent, or if its sender
had just restarted and not yet heard from the receiver (seed 2205577 at f2a17d8). Keeping the flag across
restarts, once a Receipt has shown that the coflow completed without the attempt, was tried. It fixed neither that
seed, whose Offer never had the flag, nor a directed test, and was dropped.
