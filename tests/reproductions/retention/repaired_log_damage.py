#!/usr/bin/python3
"""S3, S5, O5, B4: a damaged flow that was found and rebuilt still prevents the next start.

Five hosts with default settings. Host 4 sends ten flows of 100 kB to host 0. One byte of one flow
is changed in the log of host 0. The scrubber finds the damage and fetches the flow again, and all
health gauges return to 0. --interval seconds later (default 45), host 4 loses its disk and host 0
is killed and restarted, which S3 covers. If host 0 does not start, its data directory is moved
aside, as its error message and docs/disk-format.md instruct. Then host 0 reads the flows.

With --control, no byte is changed.
"""

import time

import support

RECEIVER, HOLDER = 0, 4


def corrupt_logged_payload(data_directory, payload):
    for segment_path in sorted(data_directory.glob("log-0*")):
        offset = segment_path.read_bytes().find(payload[1000:1064])
        if offset >= 0:
            with open(segment_path, "r+b") as segment_file:
                segment_file.seek(offset)
                segment_file.write(bytes([payload[1000] ^ 1]))
            return
    raise support.SetupError("no log segment contains the payload")


def check_promise():
    payloads = support.generate_payloads([100_000] * 10)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        time.sleep(5)
        support.print_step("every Send has succeeded")
        if not arguments.control:
            corrupt_logged_payload(cluster.get_data_directory(RECEIVER), payloads[5])
            support.require_condition(
                support.wait_until(lambda: cluster.get_metrics(RECEIVER)["flows_recovered"], 70, 1),
                "flows_recovered is 0 after 70 s",
            )
            support.print_step(f"host {RECEIVER} has found the damage and fetched the flow again")
        time.sleep(arguments.interval)
        support.require_condition(cluster.wait_until_healthy(10), "a health gauge is not 0")
        failure = cluster.find_read_failure(RECEIVER, spec, payloads)
        support.require_condition(failure is None, f"Read fails before the loss: {failure}")
        cluster.print_metrics("is_failing", *support.HEALTH_GAUGES)

        cluster.close_client(RECEIVER)
        cluster.kill_host(RECEIVER)
        cluster.replace_disks(HOLDER)
        support.print_step(f"host {HOLDER} has lost its disk, and host {RECEIVER} restarts")
        try:
            cluster.start_host(RECEIVER)
        except support.SetupError as error:
            support.print_step(str(error).strip().splitlines()[-1])
            cluster.replace_disks(RECEIVER)
        support.require_condition(cluster.wait_until_healthy(40), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, (
                f"one disk loss {arguments.interval:g} s after a finished repair lost acknowledged "
                f"flows: {failure}"
            )
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(
    __doc__, lambda parser: parser.add_argument("--interval", type=float, default=45)
)
support.run_reproduction(check_promise)
