# K115: With a round trip of 100 ms, no reply arrived

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** Every gather missed, although `initial_rtt` stated the round trip.

**Cause.** A grant can seem a whole round trip old on arrival, and it lasted 90 ms.

**Fix.** The excess of `initial_rtt` over 10 ms extends the lifetime. A measured round trip was rejected, because a
delay that a fault causes must not keep old grants valid.

**Cost.** On such a path, a sender that misses a demotion keeps its priority for that much longer.

**Tests.** `GatherRecoveryTest.RepliesCrossAConfiguredLongPath`. Script: `gather/long_round_trip_delivers_nothing`.
