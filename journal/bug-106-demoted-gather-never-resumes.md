# K106: A gather that is demoted during a burst is never served again, although the port is idle

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** Q4, G5: a gather that is demoted during a burst is never served again, although the port is idle. A caller starts 2,000 gathers at once. In every second one a shard fails, which demotes it. The burst ends within about 2 s, but some demoted gathers never fetch the replies of their healthy shards, and wait for their deadline of 15 s. Every setting is the default. The control starts the same gathers 50 at a time.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/demoted_gather_never_resumes.py`, expected to fail.
