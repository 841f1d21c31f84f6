# K105: One late host gets gathers shed that do not need it

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** R7, docs/overload.md#shedding: one late host gets gathers shed that do not need it. The shard server of host 1 is paused. A lead sends 300 gathers a second to two shards of that host, and a few to idle host 2 alone, which it then refuses. Every setting is the default. The control has the same load and no pause.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/paused_server_sheds_other_hosts.py`, expected to fail.
