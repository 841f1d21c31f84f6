# K79: A Read of a released flow gives not_found, or outcome_unknown without a record

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom.** Promises S8, S6 and O15: a Read of a released flow gives not_found, or outcome_unknown without a record. Receiver 2 restarts and releases its flow of a complete coflow with a timeout of 10 min. It returns to an older disk 68 s later. Nothing is lost, so a Read must not report data_loss. --control omits the restart before the release.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/history/released_flow_reported_as_data_loss.py`, expected to fail.
