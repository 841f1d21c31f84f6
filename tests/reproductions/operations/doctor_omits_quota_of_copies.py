#!/usr/bin/python3
"""O20: `doctor` says that the quota is ok, with 0 GB used, on a host whose quota refuses every Send.

Host 0 sends flows that nobody releases to four receivers, until its second copies fill
storage_quota_bytes. Each receiver uses under a third of its own quota. With --control, host 0 sends
to two receivers, whose `doctor` warns.
"""

import json

from support import require_condition, run_scenario

HOSTS = range(5)
SENDER = 0


def get_quota_finding(cluster, host):
    findings = json.loads(cluster.run_command(host, "doctor", "--json").stdout)["findings"]
    return next(finding for finding in findings if finding["check"] == "quota")


def check_doctor(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    refusal = None
    for index in range(11):
        receiver = 1 + index % (2 if options.control else 4)
        try:
            cluster.store_coflow(index + 1, receiver, SENDER, receiver, size=1_000_000)
        except coflow.ResourceExhaustedError as error:
            refusal = error
    require_condition(refusal, "no Send was refused")
    findings = [get_quota_finding(cluster, host) for host in HOSTS]
    if any(finding["severity"] != "ok" for finding in findings):
        return None
    return f"Send fails ({refusal}), but quota is ok on every host: {findings[SENDER]['message']}"


run_scenario(check_doctor, __doc__, settings='storage_quota_bytes = "10 MB"')
