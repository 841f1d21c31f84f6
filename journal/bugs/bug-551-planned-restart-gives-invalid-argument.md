# K551: A connection or command that coincides with a planned restart fails with `invalid_argument`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients and connectors.

**Symptom.** At a daemon's exit, `Client()` and `list_hosts` could raise `InvalidArgumentError` instead of
`unavailable` (A5, L10).

**Cause.** The client decoded the notice of the restart as a hello or as an administrative reply.

**Fix.** That notice now fails such an exchange with `unavailable`, and the daemon sends none before its hello.

**Cost.** None.

**Tests.** `RestartNoticeTest`. Script: `clients/planned_restart_gives_invalid_argument`.
