# K116: All payload of a demoted coflow has DSCP 8. No fault is injected

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S26, B8: all payload of a demoted coflow has DSCP 8. No fault is injected. An all-to-all shuffle of three hosts is too large for its timeout, so it is demoted at once. It has finish_late. The script captures the DSCP of payload from 200 ms after the demotion. With --control, the shuffle omits the flows whose sender is their receiver.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/demoted_local_flow_dscp.py`, expected to fail.
