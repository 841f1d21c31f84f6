# K8: A `Send` after the move of a coflow that just missed got `invalid_argument`

Status: fixed

**Found by** the checks of release 0.5.0.

**Symptom**: `MoveReceiver` succeeded because the coflow had ended, and a `Send` of a moved flow to the new receiver
failed as unlisted.

**Cause**: The new receiver had heard of neither the move nor the miss, and judged the Offer by its old list.

**Fix**: A receiver of a bulk coflow holds the Offer of an unlisted flow until the lead has answered a later query.

**Cost**: A `Send` of a flow that is really unlisted fails one round trip later, and waits while the lead is silent.

**Tests**: `OutcomeTest.SendAfterAMoveAndAMissFailsAsMissed`.
