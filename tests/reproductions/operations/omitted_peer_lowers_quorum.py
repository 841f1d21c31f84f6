#!/usr/bin/python3
"""S3, S9: of two hosts, one whose cluster file omits the other commits nothing (K988).

Host 0 gets that file by a reload, and then by a restart. It must complete no coflow and confirm no
release. It then loses its disk and gets the right file, and must deliver every acknowledged flow.
With --control, the file omits no host.
"""

from support import run_scenario

HOSTS = range(2)
RECEIVER, SENDER = HOSTS


def check_omission(cluster, options) -> str | None:
    import coflow

    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    flows = [cluster.store_coflow(coflow_id, RECEIVER, SENDER, RECEIVER) for coflow_id in range(3)]
    kept_flow = flows.pop()
    cluster.reload_host(RECEIVER, HOSTS if options.control else [RECEIVER])
    for step, (spec, _) in zip(("reload", "restart"), flows):
        has_committed = [cluster.check_new_coflow(10 + spec.id, RECEIVER, RECEIVER) is None, True]
        try:
            cluster.get_client(RECEIVER).release(spec)
        except coflow.UnavailableError:
            has_committed[1] = False
        if has_committed != [options.control] * 2:
            return f"after the {step}, whether a coflow and a release succeed is {has_committed}"
        cluster.restart_host(RECEIVER)
    cluster.stop_host(RECEIVER)
    cluster.erase_data_directory(RECEIVER)
    cluster.write_cluster_file(RECEIVER, HOSTS)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    error = cluster.check_flow(RECEIVER, *kept_flow)
    return error or cluster.check_new_coflow(20, SENDER, RECEIVER)


run_scenario(check_omission, __doc__)
