#!/usr/bin/python3
"""S6: a release that a full witness cannot commit is reported as lost data after one disk loss.

Of two hosts, the holder's disk is full, so a Release fails. The receiver then loses its disk, and the
holder gets space again. --control makes no Release.
"""

import contextlib
import time

from support import MIB, Cluster, Context, SetupError, fill_disk, run_scenario


def check_release(context: Context) -> list[str]:
    cluster = Cluster(context, 2)
    disk = cluster.create_disk(1, "ext4", 64 * MIB, "-m", "0")
    cluster.start_hosts()
    spec = cluster.store_flows(1, 0, [b"payload"])
    fill_disk(disk.path / "filler")
    # The facts of these coflows use up the space that the log has allocated.
    client = cluster.connect_client(0)
    flows = [context.coflow.ExpectedFlow(flow_id, 0) for flow_id in range(20_000)]
    with contextlib.suppress(context.coflow.UnavailableError):
        for coflow_id in range(100, 150):
            client.open(client.create_spec(coflow_id, flows, timeout=60), flows)
        raise SetupError("the witness with the full disk still commits")
    if not context.arguments.control:
        with contextlib.suppress(context.coflow.UnavailableError):
            client.release(spec)
    cluster.kill_host(0)
    (disk.path / "filler").unlink()
    cluster.replace_disk(0)
    time.sleep(5)
    error = cluster.check_read(0, spec, [b"payload"]) or ""
    return [error] if "DataLoss" in error else []


run_scenario(check_release, __doc__)
