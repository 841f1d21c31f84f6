#!/usr/bin/python3
"""S20, B9: the partial flows of a lost sender block other coflows at an idle receiver.

Five hosts with default settings. Host 4 sends 400 flows of 1 MiB to host 0 in a finish_late coflow
with a timeout of 1 s, and is killed after about 150 MB. Then host 3 sends host 0 two unrelated
coflows: 20 MB with a timeout of 10 s, and one late flow of 100 kB with finish_late.

With --control, host 4 is killed after its flows have arrived.
"""

import time

import support

RECEIVER, OTHER_SENDER, LOST_SENDER = 0, 3, 4
FLOW_COUNT = 400
RECEIVED_BYTES_AT_KILL = 150_000_000
SEND_TIMEOUT = 60


def check_promise():
    import coflow

    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        source_path = cluster.directory / "source"
        source_path.write_bytes(support.generate_payload(0, 1 << 20))
        lead, lost_sender = cluster.get_client(RECEIVER), cluster.get_client(LOST_SENDER)
        spec = lead.create_spec(1, range(FLOW_COUNT), timeout=1, finish_late=True)
        handles = [lost_sender.send_file(spec, index, source_path) for index in range(FLOW_COUNT)]
        time.sleep(1)
        lead.open(spec, range(FLOW_COUNT))

        def has_partial_flows():
            return cluster.get_metrics(RECEIVER)["payload_bytes_received"] > RECEIVED_BYTES_AT_KILL

        support.require_condition(support.wait_until(has_partial_flows, 30, 0), "no bytes arrived")
        for handle in handles if arguments.control else []:
            handle.wait(30)
        cluster.kill_host(LOST_SENDER)
        time.sleep(2)
        cluster.print_metrics("payload_bytes_received", "flows_verified")

        payload = support.generate_payload(1, 100_000)
        start_time = time.monotonic()
        try:
            flows = {index: (OTHER_SENDER, RECEIVER, payload) for index in range(200)}
            cluster.complete_coflow(2, RECEIVER, flows, timeout=10)
        except coflow.MissedError as error:
            return True, f"20 MB missed a timeout of 10 s on an idle port: {error}"
        support.print_step(f"20 MB took {time.monotonic() - start_time:.2f} s")

        late_spec = lead.create_spec(3, [0], timeout=0.1, finish_late=True)
        lead.open(late_spec, [0])
        time.sleep(0.3)
        deadline = time.monotonic() + SEND_TIMEOUT
        while time.monotonic() < deadline:
            try:
                cluster.get_client(OTHER_SENDER).send(late_spec, 0, payload).wait(10)
                return False, "the unrelated finish_late coflow finished"
            except (coflow.OutcomeUnknownError, TimeoutError):
                time.sleep(0.1)
        return True, f"100 kB between two idle, healthy hosts did not arrive in {SEND_TIMEOUT} s"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
