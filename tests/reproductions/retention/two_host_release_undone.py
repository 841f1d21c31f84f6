#!/usr/bin/python3
"""S9, B3: in a cluster of two, one disk loss undoes a release made while the other host was down.

Two hosts with default settings. Host 1 sends flows to host 0, and is stopped with its disk intact.
Host 0 repeats Release until it succeeds. 40 s later host 0 restarts with an empty disk, which is
the only disk loss, and host 1 returns. Then host 0 reads the coflow.

With --control, host 1 is stopped only after the release.
"""

import time

import support

RECEIVER, SENDER = 0, 1


def check_promise():
    import coflow

    payloads = support.generate_payloads([1000] * 3)
    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (SENDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        time.sleep(2)
        if not arguments.control:
            cluster.stop_host(SENDER)

        def try_release():
            try:
                cluster.get_client(RECEIVER).release(spec)
            except coflow.UnavailableError:
                return False
            return True

        if not support.wait_until(try_release, 50):
            return False, "Release did not succeed without the other host"
        support.print_step("Release has succeeded")
        if arguments.control:
            cluster.stop_host(SENDER)
        time.sleep(40)
        cluster.replace_disks(RECEIVER)
        cluster.start_host(SENDER)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return False, f"the flows stayed released: {failure}"
        return True, "Read delivered every flow again after a successful Release"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
