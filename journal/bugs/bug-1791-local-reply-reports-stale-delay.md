# K1791: A reply from the caller's own host reports another datagram's delay

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run check of a mixed load.

**Symptom** A gather of 0.8 ms reports a `host_delay` of 527 ms.

**Cause** `socket_delay` kept the last datagram's value while local frames were handled.

**Fix** It is zero for a local frame.

**Tests** `ReplyTimingTest.ACallToTheOwnHostHasNoSocketDelay`, and `tests/reproductions/gather/stale_socket_delay_inflates_timing.py`.
