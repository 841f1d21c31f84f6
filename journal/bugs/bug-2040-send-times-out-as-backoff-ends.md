# K2040: The `Send` of a complete coflow ends as `outcome_unknown` just as its backoff ends

Status: fixed
Severity: other

**Found by** `SlowHostTrafficTest.Shuffle`, after an unrelated change had moved its random choices. It failed on 2 of 24 seeds.

**Symptom** Behind a link of 700 packets a second, two `Send`s of a complete shuffle fail 10 s after the success. Their Receipts arrive within the next milliseconds.

**Cause** The timeout included the current backoff of the Pings to the receiver. The Pong that ends that backoff resets it, and only then does the first poll leave.

**Fix** A `Send` does not time out while its first poll is due or unanswered and the receiver has recently answered a Ping.

**Tests** `Small/SlowHostTrafficTest.Shuffle/1` failed without the fix, and passed on 96 seeds with it. It depends on its random choices, so a later change can hide the bug from it.
