# K2153: `coflow_update_service` gives `NOT_FOUND` after a shutdown

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients, as a lead.

**Symptom** After `coflow_shut_down_client`, the error is "the client does not serve" the service, instead of `UNAVAILABLE` (C9).

**Cause** The client's own refusal of a request took precedence over its being closed.

**Fix** A closed client reports that for every such request.

**Tests** `CApi.ReleasesContextsOnce`.
