#!/usr/bin/env python3
"""O20: `coflow doctor` shows ok for a lead or a sender whose full table refuses every coflow.

With max_coflow_count of 16, host 0 leads stored coflows between two other hosts, whose jobs release
them, until its table of running and recent coflows is full and Open fails. The check `coflows`
must then warn, as it does for any table of coflows that is half full.

With --role sender, host 0 instead starts Sends for coflows that wait for another flow.
With --control, it leads coflows that stay running, which the check does count.
"""

from operator_procedures import get_findings, log_step, write_cluster_files
from support import SetupError, run_scenario

HOSTS = range(4)
SETTINGS = "max_coflow_count = 16\nuser_quota_share = 1"
MAX_ATTEMPT_COUNT = 400


def start_coflow(cluster, coflow_id: int, options) -> None:
    import coflow

    if options.role == "lead" and not options.control:
        spec, _ = cluster.store_coflow(coflow_id, lead=0, sender=2, receiver=1, size=10)
        cluster.get_client(1).release(spec)
        return
    lead = cluster.get_client(0 if options.control else 1)
    flows = [coflow.ExpectedFlow(0, 1, 0), coflow.ExpectedFlow(1, 1, 2)]
    spec = lead.create_spec(coflow_id, flows, timeout=300)
    lead.open(spec, flows)
    if not options.control:
        try:
            cluster.get_client(0).send(spec, 0, b"payload", 1).wait(0.1)
        except TimeoutError:
            pass


def check_doctor(cluster, options) -> str | None:
    import coflow

    write_cluster_files(cluster, HOSTS[1:], HOSTS)
    cluster.write_cluster_file(0, HOSTS, SETTINGS)
    for host in HOSTS:
        cluster.start_host(host)
    cluster.require_repair()
    for coflow_id in range(1, MAX_ATTEMPT_COUNT):
        try:
            start_coflow(cluster, coflow_id, options)
        except coflow.ResourceExhaustedError as error:
            log_step(f"coflow {coflow_id} is refused: {error}")
            break
    else:
        raise SetupError(f"host 0 accepted {MAX_ATTEMPT_COUNT} coflows")
    findings = get_findings(cluster, 0, "coflows")
    log_step(findings)
    if all(severity == "ok" for severity, _ in findings):
        return "host 0 refuses coflows for a full table, but the check `coflows` is ok"
    return None


run_scenario(
    check_doctor,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--role", choices=("lead", "sender"), default="lead"
    ),
)
