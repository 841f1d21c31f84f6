# Undone removals

## Problem

An operator can take a host out of `removed_host_ids` again. Each new test of that found more bugs (K1942 to K1946, K1990 to K1995), because each fix handled one more order of events. Two rules replace those cases.

## An owner's disk is current if it has the synced version

A deputy erases the facts of a removed owner, and leaves the watermark. To the returning owner, an absent fact then means either that erasure or a release that its disk lacks after an undeclared rollback.
It compared the watermarks, but stores its own 5 s late, so an intact disk looked rolled back ([K1992](bugs/bug-1992-undone-removal-of-stopped-receiver.md)).

| Option | Intact disk | Rolled-back disk |
|---|---|---|
| Infer a deputy's erasure from the set's epoch (built) | Keeps its facts | Undid a release in three tests, even without a removal |
| The set records who has erased | Keeps its facts | Undoes every release since the snapshot, if the host was removed |
| Store the watermark at a clean stop, or derive it from the facts | Loses them after a power loss, which drops changes that the witnesses have | Detected |
| The deputy keeps the facts of the last seconds | Keeps its facts | Detected, but those facts are never freed |
| **The witnesses keep the last version that the owner has synced** | Keeps its facts | Detected, if it lacks a release |

Each WitnessWrite has that *synced version*, and a witness stores it with its watermark. It is at least the version of every fact that the owner has synced and then erased. A disk has it if its watermark does, or one of its facts of that epoch.
An absent field means the watermark, which is the rule of 0.7.0. So no capability is needed, and a replica or a coordinator of that release only makes the owner more cautious.

A `Release` succeeds only after a second commit, in which a write quorum stores that version ([K2170](bugs/bug-2170-rollback-during-removal-undoes-last-release.md)). At first the owner sent it to one witness after the reply,
which took a third of the datagrams, but left the last release exposed. The witnesses also store their watermark then, because a deputy's `erased_version` must cover the release after their restart.

The first version of this rule had two mistakes. It reported versions that a full disk had not got (K2058). And it kept the facts of the running coflows that the owner leads, although a receiver can accept a success that only the
witnesses had (K2055). So a lead still forgets those, unless its disk has every change. Likewise, a success that a receiver had not synced is lost with its witnesses' facts, and the flows then need `allow_unknown_status`.

The rule makes a current disk authoritative, so nothing may report a release that this disk lacks. `Release` did not, but `Read` did ([K2075](bugs/bug-2075-undone-removal-undoes-reported-release.md)), and now waits for the commit.
The alternative was to count such a release in the synced version. A full disk would then look rolled back, and one failed `Release` would turn all of its other flows into orphans, as in K2058.

## A holding that was closed without its lead is provisional

The receiver resumed such a holding on an event: the reload that lists the lead again. It missed that event while it was down (K1993, K1995) or still closing (K1994).
Now the state decides. While the lead is listed and the coflow can outlast a silence, the receiver keeps a view that asks for the list. A list resumes the holding, and an outcome is recorded. The retention waits for either, or for the end of the time in which the coflow can run.

A job's release that no manifest entry can record ends this state for good (K1990b). Two alternatives were rejected. An error would fail the `Release` of a task's flows for the coflow's whole timeout after a permanent removal.
A released entry without bytes would let the coflow complete without that flow.

Its record lasts while the coflow can run. The first version marked it only with `is_lead_lost`, and so let it expire early (K2056).

`UndoneRemovalTest` draws orders of removals, undos, restarts, a disk loss and calls. It found K2011, K2056 and K2057 in its first 4,000 seeds.

A removed host misses announcements, and its own cluster file does not show that. But a deputy replaces it meanwhile, so it queries its leads after each further election (K1991).
