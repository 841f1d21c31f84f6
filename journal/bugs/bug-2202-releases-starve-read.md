# K2202: A `Read` waits for as long as another client releases flows

Status: fixed
Severity: hang (regression)

**Found by** the independent, model-run test of the fixes for releases and control traffic.

**Symptom** The cluster is healthy, and round trips take 10 ms. One client releases the flows of a coflow one by one, about a millisecond apart. Another client's `Read` of the remaining flows took 5.5 to 7.3 s in three runs,
and 2.9 and 4.0 s with round trips of 4 ms. It takes 0.03 s on release 0.7.0, and 0.02 s if the releases are of another coflow or the round trip is that of the loopback device.

**Cause** Since the fix of [K2124](bug-2124-disk-loss-undoes-reported-release.md), a `Read` that meets a released flow needs `Holding::uncommitted_release_count` to be 0. It waits for one commit and checks again, and a later release has raised the count by then.
`Readers::WaitForDurableRelease` also restarts the timeout with each commit. So the `Read` ends only when the releases pause for the length of a commit.

**Fix** A `Read` collects its result once, and holds it until the releases so far are committed.

**Tests** `OrphanTest.ReadWaitsForNoReleaseThatFollowsIt`, `clients/releases_starve_read`.
