# K110: After a failover, the nested gather of a former hedge keeps the priority of a hedge

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** G9, G12: after a failover, the nested gather of a former hedge keeps the priority of a hedge. One of two aggregators is killed. The lead hedges to the other and then fails over to it, but its nested call never starts at a leaf that has three busy workers and one free worker. Every setting is the default. The control has the same load and kills nothing.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/nested_gather_stays_hedge.py`, expected to fail.
