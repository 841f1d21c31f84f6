# K1801: After an overload, an idle lead refuses gathers for three timeouts of the departed job

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the data path.

**Symptom** A job with timeouts of 5 s overloads its lead and exits. Short gathers of that service are then refused for 15 s.

**Cause** A refused gather gives the shedder no sample, so the last delay lasts until it expires.

**Fix** A threshold binds a query only for three of that query's own timeouts after the last sample, and at least for 600 ms. If such a query then ends in time, the threshold ends.

**Tests** `SheddingTest.ThresholdOfLongTimeoutsEndsSoonerForShortOnes`, and `tests/reproductions/gather/idle_lead_sheds_after_overload.py`.
