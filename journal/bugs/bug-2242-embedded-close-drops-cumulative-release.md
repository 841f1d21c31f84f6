# K2242: Closing an embedded node drops a lazy release that begins with released flow ids

Status: fixed
Severity: leaked quota (regression since 0.7.0)

**Found by** the independent, model-run test of the last fixes for replicas, releases and shards. Release 0.7.0 does not have it.

**Symptom** A job with an embedded node has released 25,000 flows. It passes those ids and 1,000 more to `release_lazily`, and closes its client. After the next start, `Read` returned those 1,000 in three of three runs.
No `Release` that has succeeded is undone.

**Cause** From a reading of the code: `Readers::FinishReleases`, the fix of [K2203](bug-2203-embedded-close-drops-large-release.md), skips a holding without `has_unwritten_releases`. Slices of flows that are already released do not set that flag.

**Fix** The stop applies the remaining slices of every release before it reads that flag.

**Tests** `OrphanTest.ShutdownWritesTheRestOfAReleaseThatRepeatsIds`. Script: `history/embedded_close_drops_cumulative_release`.
