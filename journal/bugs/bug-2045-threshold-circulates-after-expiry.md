# K2045: A threshold circulates after it has expired

Status: fixed
Severity: failed queries

**Found by** the independent, model-run test of the limits, as a lead, and then in a log of the shed coflows on 2,000 daemons.

**Symptom** One state of a slow host's threshold, which should last 0.8 s, shed the stored coflows that involved that host for over 3 s. Behind a queue of 0.55 s, such frames circulated for 35 s.

**Cause** A state's age omits its time in the network. A copy that had passed through a slow host came back younger than the original, and replaced it and even later states.

**Fix** A host accepts each state only once, unless it comes from its author. It keeps the hashes of up to 3,000 states. Daemons of 0.7.0 still renew such copies among themselves.

**Tests** `SheddingTest.ThresholdEndsAlthoughSlowHostsPassItOn`.
