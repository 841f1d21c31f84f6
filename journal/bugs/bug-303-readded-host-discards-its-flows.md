# K303: A host that was added again discarded its flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of histories.

**Symptom.** A host lost its disk and was deleted from the cluster file. Four hosts were added, and then that host again. It
started while it was cut off from the first hosts for 4 s, and its acknowledged flow was lost.

**Cause.** Most hosts had seen it being added, which counted as proof that it had never run.

**Fix.** That of K3: its history is provisional, and is merged with the earlier one.

**Cost.** As for K3, after each addition of a host while another is silent.

**Tests.** `HistoryTest` and `ProvisionalHistoryTest` with `kAddedAgain`,
`tests/reproductions/history/readded_host_discards_its_flows.py`.
