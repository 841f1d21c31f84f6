#!/usr/bin/env python3
"""O22, O23: no metric counts the gathers that a lead refuses for a quota.

With memory_quota_bytes of 2 MiB, a job starts 40 gathers with requests of 1 MiB each. The lead
refuses those beyond its limit with resource_exhausted. It must count them in coflow_outcomes_total,
which is the only input of the alert CoflowErrors, as it counts a refused stored coflow.

With --limit gathers, the requests are empty and max_coflow_count is 16 instead. With --limit stored,
the job opens stored coflows beyond ten times that count.
With --control, the limits have their defaults, and the handler refuses the same number of gathers.
"""

import re
import threading
import urllib.request

from support import require_condition, run_scenario

METRICS_ADDRESS = "127.0.0.1:29000"
GATHER_COUNT = 40
STORED_COFLOW_COUNT = 200
SETTINGS = {
    "bytes": 'memory_quota_bytes = "2 MiB"',
    "gathers": "max_coflow_count = 16",
    "stored": "max_coflow_count = 16",
}
FAILURE_PATTERN = (
    r'^coflow_outcomes_total\{.*miss_reason="(?:deadline|shard_failed|flow_failed|refused)"\} (\d+)'
)


def count_alerting_outcomes() -> int:
    with urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics", timeout=10) as response:
        return sum(map(int, re.findall(FAILURE_PATTERN, response.read().decode(), re.MULTILINE)))


def run_gathers(cluster, options) -> list[str]:
    """Returns the result of each gather that has failed."""
    import coflow

    have_all_started = threading.Event()

    def handle_request(request):
        have_all_started.wait(10)
        if options.control and request.coflow_id > GATHER_COUNT // 2:
            raise coflow.ResourceExhaustedError("the handler refuses the request")
        return b"reply"

    cluster.get_client(1).serve("search", handle_request, shard_ids=[0])
    request = bytes(1_000_000 if options.limit == "bytes" else 0)
    client = cluster.get_client(0)
    gathers = [
        client.gather("search", request=request, shard_ids=[0], timeout=20, coflow_id=index + 1)
        for index in range(GATHER_COUNT)
    ]
    threading.Timer(2, have_all_started.set).start()
    results = []
    for gather in gathers:
        try:
            results.append(str(gather.wait().status))
        except coflow.ResourceExhaustedError as error:
            results.append(str(error))
    return [result for result in results if result != "complete"]


def run_stored_coflows(cluster) -> list[str]:
    """Returns the error of each coflow that has failed."""
    import coflow

    errors = []
    for coflow_id in range(1, STORED_COFLOW_COUNT + 1):
        try:
            spec, _ = cluster.store_coflow(coflow_id, lead=0, sender=2, receiver=1, size=10)
            cluster.get_client(1).release(spec)
        except coflow.ResourceExhaustedError as error:
            errors.append(str(error))
    return errors


def check_outcome_count(cluster, options):
    hosts = range(3)
    settings = "" if options.control else SETTINGS[options.limit]
    cluster.write_cluster_file(0, hosts, f'metrics_address = "{METRICS_ADDRESS}"\n{settings}')
    for host in hosts[1:]:
        cluster.write_cluster_file(host, hosts)
    for host in hosts:
        cluster.start_host(host)
    cluster.require_repair()
    is_stored = options.limit == "stored" and not options.control
    failures = run_stored_coflows(cluster) if is_stored else run_gathers(cluster, options)
    require_condition(failures, "no coflow has failed")
    counted = count_alerting_outcomes()
    print(f"{len(failures)} coflows failed, the last with {failures[-1]!r}; {counted} are counted")
    if counted < len(failures):
        return f"coflow_outcomes_total counts {counted} of {len(failures)} refused coflows"
    return None


run_scenario(
    check_outcome_count,
    __doc__,
    add_options=lambda parser: parser.add_argument("--limit", choices=SETTINGS, default="bytes"),
)
