# K1994: A receiver never resumes a coflow if the removal of its lead is undone while it closes it

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the fixes for undone removals.

**Promise** "If the lead is listed again, the coflow goes on" (`docs/stored-coflows.md#retention`; S17).

**Symptom** A receiver expects 500,000 flows of a bulk coflow, and lists the silent lead in `removed_host_ids`. It reloads the original file while it closes the coflow, which starts 4 s later. After the heal, `Send` to it fails with
`kOutcomeUnknown`, and the status stays `pending`. The interval is short: with 200,000 flows, an undo after 4.02 s hit it, and one after 4.08 s did not. 0.7.0 fails this script with any delay, also in the control.

**Cause** By the code. `CoflowView::HandleMembership` reopens the view, but `ReceivedCoflow::CloseSlice` goes on, and records an unknown outcome after the undo. `Receiver::UpdateLeadRemoval` thus never sees the closed holding while the lead is removed,
so its key is not in `removed_lead_keys_`. The other branch needs an `open_count` of 0, and the lead sends no further list.

**Fix** A receiver [follows the listed lead](../undone-removals.md) of every holding that it has closed without it, whichever incarnation has closed it. The lead's list resumes the holding.

**Tests** `RevokedReportTest.ReceiverGoesOnIfTheRemovalOfItsLeadIsUndoneWhileItClosesTheCoflow`, `history/undone_removal_during_closing_stalls_coflow`.
