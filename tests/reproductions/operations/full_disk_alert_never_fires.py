#!/usr/bin/python3
"""O20, O21, O22: a full disk that fails every coflow is reported as healthy between the attempts.

Another process fills the disk of host 0. For 80 s, a job sends it a flow of 5 MB every few seconds, and each
coflow fails. coflow_store_is_failing is scraped once a second. CoflowDiskFailing needs it at 1 for a minute.
With --control, the disk is not filled, and the check is that every coflow completes without the gauge.
"""

import os
import re
import subprocess
import threading
import time
import urllib.request

from support import require_condition, run_scenario

HOSTS = range(4)
RECEIVER, SENDER = 0, 1
FIRST_METRICS_PORT = 28000
SAMPLE_COUNT = 80
ALERT_SAMPLE_COUNT = 60


def is_store_failing():
    with urllib.request.urlopen(f"http://127.0.0.1:{FIRST_METRICS_PORT}/metrics") as response:
        return b"\ncoflow_store_is_failing 1" in response.read()


def check_alert(cluster, options):
    import coflow

    results, stop_event = [], threading.Event()

    def send_flows():
        while not stop_event.wait(2):
            try:
                cluster.store_coflow(len(results) + 1, SENDER, SENDER, RECEIVER, 5_000_000, 3)
                results.append(True)
            except coflow.CoflowError:
                results.append(False)

    mount_point, image = cluster.get_path(RECEIVER, "data"), cluster.get_path(RECEIVER, "image")
    mount_point.mkdir()
    script = 'truncate -s 400M "$0" && mkfs.ext4 -q -m 0 "$0" && mount -o loop "$0" "$1"'
    subprocess.run(["sh", "-ec", script, image, mount_point], check=True)
    try:
        for host in HOSTS:
            setting = f'metrics_address = "127.0.0.1:{FIRST_METRICS_PORT + host}"'
            cluster.write_cluster_file(host, HOSTS, setting)
            cluster.start_host(host)
        cluster.store_coflow(1000, SENDER, SENDER, RECEIVER, 500_000)
        time.sleep(1)
        if not options.control:
            subprocess.run(["cp", "--sparse=never", "/dev/zero", mount_point / "filler"])
        thread = threading.Thread(target=send_flows)
        thread.start()
        samples = ""
        for _ in range(SAMPLE_COUNT):
            samples += str(int(is_store_failing()))
            time.sleep(1)
        stop_event.set()
        thread.join()
        time.sleep(1)
        doctor = cluster.run_command(RECEIVER, "doctor")
        free_block_count = os.statvfs(mount_point).f_bavail
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    print(f"samples: {samples}; {sum(results)} of {len(results)} coflows completed")
    print(f"{free_block_count} blocks are free, and doctor exits with {doctor.returncode}")
    if options.control:
        require_condition(all(results) and "1" not in samples, "a disk with free space failed")
        return None
    require_condition(not any(results), "a coflow completed on the full disk")
    longest_count = max(map(len, re.findall("1*", samples)))
    if longest_count < ALERT_SAMPLE_COUNT:
        return f"every coflow failed, but the gauge was 1 for at most {longest_count} s at a time"
    return None


run_scenario(check_alert, __doc__)
