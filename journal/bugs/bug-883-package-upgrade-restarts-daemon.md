# K883: Installing the new package restarts the daemon before its drain

Status: fixed
Severity: other

**Found by** reading the generated `postinst`, in the independent, model-run test of operations.

**Symptom.** O14. The manual says to install the package, and then to drain and restart one host at a time. Under systemd the installation
itself restarted `coflowd`, so installing it on all hosts restarted and converted them all at once. This was not run under systemd.

**Cause.** `dh_installsystemd` restarts a unit after an upgrade by default.

**Fix.** `--no-stop-on-upgrade`. The scripts of 0.5.0's package stop the unit only on removal.

**Cost.** An upgraded daemon runs the old release until the operator restarts it.

**Tests.** `make check-install` inspects the package's maintainer scripts. Its check matches the scripts that are generated without the
option.
