# K805: A `Release` that lists many flows makes another user's coflows fail

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R1, R9. A job releases 299,999 of 300,000 flows by their ids, in random order. Nearly all coflows of another user at that
receiver fail meanwhile. With 1,000,000 flows, the `Release` itself fails with `unavailable`.

**Cause.** Each slice of the ids rewrote every part of the manifest that it touched, which is about one fact for each flow. All other commits
of the host queued behind those.

**Fix.** The parts are written once, after the last id, and each slice of 128 parts waits for the commit of the previous one.

**Cost.** One commit for about every 3,000 released flows.

**Tests.** `LargeReleaseTest.WritesEachPartOfTheManifestOnce` fails without the fix. Script: `gather/release_by_ids_blocks_commits`.
