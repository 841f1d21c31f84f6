# K68: A recomputable coflow became complete after a receiver had lost its flows

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom**: One of two receivers verified its flow and stopped. The coflow completed 4 s later, and that receiver's
`Read` failed with `data_loss`.

**Cause**: The lead counted a receiver's report until it noticed a restart. Flows that are not synced are gone as soon
as the receiver stops.

**Fix**: Once all receivers have reported, the lead completes a recomputable coflow only when it has heard each of them
again. It probes them for that.

**Cost**: A recomputable coflow with several receivers completes one round trip later, and not while one of them is
silent.

**Tests**: `StoppedReceiverTest.RecomputableCoflowWaitsUntilItsFlowsAreSentAgain`. Scripts:
`tests/reproductions/status/recomputable_complete_after_receiver_stop.py`.
