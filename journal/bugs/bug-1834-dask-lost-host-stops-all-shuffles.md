# K1834: A host without a quorum of witnesses fails every Dask shuffle

Status: fixed
Severity: other

**Found by** the independent, model-run test of the connectors.

**Symptom.** D5. With one of two hosts down, or one of three while another daemon restarted, each shuffle on the remaining workers raised `UnavailableError` after 60 s.

**Cause.** A worker waited for its daemon with `find_coflows`. That listing needs the witnesses, which recomputable coflows do not.

**Fix.** It lists only running coflows, which needs no witness. `check_storage` needs none either, but does not wait for a daemon that restarts.

**Tests.** `test_shuffle_needs_no_quorum_of_witnesses`. Script: `connectors/dask_lost_host_stops_all_shuffles`.
