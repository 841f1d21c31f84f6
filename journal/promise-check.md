# The independent promise check

A reader who wrote none of the code listed the promises (now `docs/guarantees.md`), read
`src/protocol` against them, and wrote a simulator scenario for each suspicion before any fix. The
random campaign reported no violation in 300 seeds with most of these bugs present: its jobs never
do these things.

## Bugs found

Each test is in `tests/promises` and failed before its fix.

| Bug | Seen (simulator) | Fix |
|---|---|---|
| The coflow key was XXH3 of the spec, and permissions were checked on the spec, but state was found by key. XXH3 is a sum of products, so a valid spec with another `owner_uid` and the same key takes about 8 tries. | Another user cancelled the coflow | BLAKE2b, also for the groups of senders' copies. Comparing specs at each lookup would not do: an Offer carries only the key. The cost is one compression for each key, not measured. |
| A receiver that recovers its disk has no flow list, so it stored a flow sent to it by mistake, and never matched the manifest. | Acknowledged flows unreadable | Remove the excess when the manifest confirms it; a removal record makes that survive a restart. |
| Every request required the lead to be in the cluster file. | After the removal of a dead lead, acknowledged flows could be neither read nor released | Required only for unknown coflows. |
| A release of a flow that had not been pulled back yet was confirmed and ignored. | The flow returned, and held its quota | The release waits for the recovery. |
| A bulk status waited for a witness without a bound. | With both gone, no status after 600 s, and the entry stayed | Announce alone `retry_period` after the deadline, when no incarnation can resume any more. |
| A Send that matched a backup copy was answered only at the release. | No answer in 600 s | The campaign found it too, and its fix landed first. |
| A sender that was down at the release returned after the tombstone had expired. | The coflow came back, and would never expire | Bulk tombstones last as long as copies. |
| A flow within one host was copied to its backup before the coflow's state was consulted. | All 100 MB sent after a Cancel at 100 ms; 5 KB sent for an expired deadline | Check at the start, and at least each second. |
| The receiver kept each blob's payload, which holds a descriptor once read. | The payload outlived the read | Get it for each read. |

Wrong guesses in the fixes:

- The local-copy fix first asked only the follower's view. A lead that is its own only sender has no
  view before its first Offer, and the test still sent 100 MB.
- The longer tombstones first had no budget. By arithmetic, 555 bulk coflows a second would have
  filled the table within the hour, and new coflows been refused.

Known and left, as limits in `docs/guarantees.md`: a short coflow can still reappear after senders
miss its release for a minute; several mistaken flows can still block a recovery; a complete blob
that is damaged on disk is an error, although its sender may have a copy; quotas are not per user.

## Order across groups on a full disk

The store lets drops, and earlier records without payloads, overtake other groups' blocked records.

| Dependency | Result |
|---|---|
| A lead's `complete` follows its own host's flows | The record has a payload (the manifests), and the durable sequence stops at the first blocked record. |
| A lead record follows its flow list | Can be reordered. Without the list the coflow is orphaned, not resumed. |
| The drop of a flow list follows the final lead record | Can be reordered; the same. |
| The drop of a released coflow follows its tombstone | Is reordered: a tombstone has a payload, contrary to a comment in the store. The release is not confirmed before both are durable, and a repeated one succeeds. Tested. |

## The store's failed-sync test

`LogTest.RewritesDataAfterAFailedSync` was changed before its first commit, so the history has no
earlier version to compare. It now inspects the store after the first attempt alone. Three bugs
planted in a copy of `log.cc` each fail it: ignoring the error (3 expectations fail), syncing again
at once (3), and retrying without rewriting the data (1, after the power loss).

## Planted bugs

`tests/mutants/run_mutants.py`; simulator, 300 campaign seeds and 60 power-loss scenarios.

| Bug | Reported as | Scenarios of 360 |
|---|---|---|
| None | | 0 |
| Announce before the sync | P1: acknowledged, but cannot be read | 5 |
| Deliver a flow twice | P1 | 360 |
| Move a status backward | P2 | 16 |
| Report `missed` after a restart, without evidence | P2: both complete and missed | 44 |
| Even hosts ignore demotions | P3 | 14 |
| Forget an unfinished flow when its receiver restarts | P4: requests never ended | 331 |

**At first the checker missed the first bug**: 300 seeds gave no P1 violation, only a leak. The
campaign fails hosts independently, so a sender's copy repaired what the receiver had not synced.
The power-loss scenarios cut every host at once, ten times, with 10 ms syncs; they are now also a
test of the unmodified code.

## A 4 GiB + 1 flow, killed at 3 GiB

`bench/resume/resume.py`; processes on one overloaded machine, one run each. Both files compared equal.

| Killed daemon | Sent again |
|---|---|
| Sender | 0 bytes |
| Receiver, which is also the lead | 0.63% |

The script pauses the receiver to read the sender's counter, so the bytes in flight reach its socket.
Without the pause, a sender's crash can cost one grant window.

## Fuzzing

`wire_fuzzer` runs three simulated hosts, so it is slow: 10 to 20 inputs a second under ASan and
UBSan on an overloaded machine. About 7,700 inputs there (8 process-minutes), and 73,000 random ones
in a release build, each of up to 48 steps, found nothing. That is a shallow search.

## Runs after the fixes

| Run | Faults | Violations |
|---|---|---|
| Simulator, `--campaign 500001:1500`, at 206c273 | 25,321 | 0; one priority within 38 ms |
| Processes on one machine, `bench --workload mixed --hosts 12 --load 0.5 --seed 77 --faults random`, at 206c273 | 23 | 0 |
| Simulator, campaign seeds 1 to 1500 and 300 power-loss scenarios, at c4816e8 (with pulled flows) | not counted | 0 |
| Simulator, seeds 1 to 2000 with `sampled_flow_count` 1, so that narrow coflows are pulled | not counted | 0 |
