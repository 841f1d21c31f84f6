# K987: Removing the package `coflow-grpc` leaves its bridges running and enabled

Status: fixed
Severity: other

**Found by** the independent, model-run test of the operator's tools, under systemd.

**Symptom.** A bridge ran from a deleted binary, and the link of its unit dangled.

**Cause.** `dh_installsystemd` skips template units.

**Fix.** The package's `prerm` stops and disables every instance.

**Cost.** After a removal and a new installation, the instances have to be enabled again.

**Tests.** `make check-install` and the script `operations/package_removal_leaves_bridge_running` check the package's `prerm`. It has not run under systemd.
