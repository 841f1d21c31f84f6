#!/usr/bin/python3
"""B9, O1: a Send to a lead that is declared removed neither fails nor lets its host drain.

The lead is also the receiver, as by default, and the timeout is 1 h. The lead is lost during the coflow,
and every cluster file lists it in removed_host_ids. With --control, an uninvolved host is lost instead.
The job then cancels the coflow, and the sender is drained.
"""

import signal
import time

from support import require_condition, run_scenario

LEAD, SENDER, OTHER_HOST = 0, 1, 5


def check_send(cluster, options):
    import coflow

    hosts = list(range(6))
    cluster.start_hosts(hosts)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec = cluster.get_client(LEAD).create_spec(1, [0, 1], timeout=3600)
    cluster.get_client(LEAD).open(spec, [0, 1])
    handle = cluster.get_client(SENDER).send(spec, 0, b"payload")
    time.sleep(1)
    lost_host = OTHER_HOST if options.control else LEAD
    cluster.stop_host(lost_host, signal.SIGKILL)
    hosts.remove(lost_host)
    cluster.settings = f"removed_host_ids = [{lost_host}]"
    for host in hosts:
        cluster.reload_host(host, hosts)
    cancelled = cluster.run_command(SENDER, "cancel", spec)
    print("cancel:", cancelled.stdout, cancelled.stderr)
    drained = cluster.run_command(SENDER, "drain", "--timeout", "70s")
    try:
        handle.wait(1)
    except TimeoutError:
        return f"the Send is still running; {drained.stdout}"
    except coflow.CoflowError as error:
        print("Send:", repr(error))
    return drained.stdout if drained.returncode != 0 else None


run_scenario(check_send, __doc__)
