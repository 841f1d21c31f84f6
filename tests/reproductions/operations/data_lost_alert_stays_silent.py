#!/usr/bin/python3
"""O22: CoflowDataLost never fires if the receiver's replacement has another metrics address.

Prometheus (--prometheus) scrapes four hosts with packaging/prometheus/alerts.yml. A receiver and its
holder lose their disks. The receiver is replaced by a machine at another address, and the scrape
targets are updated. With --control, the replacement has the old address.
"""

import json
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from support import require_condition, run_scenario, wait_until

HOSTS = range(4)
RECEIVER, SENDER = 0, 1
PROMETHEUS_ADDRESS = "127.0.0.1:29090"


def query_prometheus(expression):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(
            f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={expression}", timeout=5
        ) as response:
            return json.load(response)["data"]["result"]
    except OSError:
        return []


def check_alert(cluster, options):
    targets = {}
    targets_path = cluster.directory / "targets.json"

    def start_host(host, metrics_port):
        targets[host] = f"127.0.0.1:{metrics_port}"
        cluster.write_cluster_file(host, HOSTS, f'metrics_address = "{targets[host]}"')
        cluster.start_host(host)
        targets_path.write_text(json.dumps([{"targets": list(targets.values())}]))

    for host in HOSTS:
        start_host(host, 29000 + host)
    config_path = cluster.directory / "prometheus.yml"
    config_path.write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
                "rule_files": [str(Path("packaging/prometheus/alerts.yml").resolve())],
                "scrape_configs": [
                    {
                        "job_name": "coflow",
                        "file_sd_configs": [
                            {"files": [str(targets_path)], "refresh_interval": "1s"}
                        ],
                    }
                ],
            }
        )
    )
    prometheus = subprocess.Popen(
        [
            options.prometheus,
            f"--config.file={config_path}",
            f"--storage.tsdb.path={cluster.directory / 'tsdb'}",
            f"--web.listen-address={PROMETHEUS_ADDRESS}",
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        flow = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
        require_condition(
            wait_until(lambda: len(query_prometheus("coflow_flows_lost_total")) == len(HOSTS), 30),
            "Prometheus does not scrape every host",
        )
        for host in (RECEIVER, SENDER):
            cluster.stop_host(host, signal.SIGKILL)
            cluster.erase_data_directory(host)
        start_host(SENDER, 29000 + SENDER)
        time.sleep(1)
        start_host(RECEIVER, 29000 if options.control else 29010)
        error = cluster.check_flow(RECEIVER, *flow) or ""
        require_condition(error.startswith("DataLossError"), f"expected data_loss, got {error!r}")
        require_condition(
            wait_until(lambda: query_prometheus("coflow_flows_lost_total%3E0"), 30),
            "Prometheus has no sample of flows_lost above 0",
        )
        if wait_until(
            lambda: any(
                series["metric"]["alertname"] == "CoflowDataLost"
                for series in query_prometheus("ALERTS")
            ),
            15,
        ):
            return None
        return "Read fails with data_loss and flows_lost is 1, but CoflowDataLost does not fire"
    finally:
        prometheus.kill()
        prometheus.wait()


run_scenario(
    check_alert,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--prometheus", default="prometheus", help="the Prometheus server's executable"
    ),
)
