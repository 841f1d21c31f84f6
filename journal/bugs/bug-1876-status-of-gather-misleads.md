# K1876: `coflow status ID` on a gather's lead says to run it on the lead

Status: fixed
Severity: other

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** The error advises a spec or the lead, although a gather has no spec and this is its lead.

**Cause** The command knows only stored coflows.

**Fix** The error says so, and names `coflow explain ID`.

**Tests** `CliTransferTest.StatusOfAnUnknownIdNamesTheCommandForGathers`.
