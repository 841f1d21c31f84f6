#!/usr/bin/python3
"""O26: a peer stays unreachable although it answers every Ping at its configured address.

Host 1 has the address 127.0.0.2 and bind_address = "0.0.0.0", so its datagrams have the source
127.0.0.1, which host 0 adopts. A firewall then admits datagrams to host 1 only at its configured
address. The control binds host 1 to that address.
"""

import signal
import subprocess
import time

import support

PORT = support.FIRST_PORT + 1
RECOVERY_TIMEOUT = 40
FIREWALL_RULES = f"""table ip firewall {{
  chain input {{ type filter hook input priority 0; udp dport {PORT} ip daddr != 127.0.0.2 drop; }}
}}"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        bind_address = "127.0.0.2" if arguments.control else "0.0.0.0"
        with open(cluster.cluster_file, "r+") as cluster_file:
            text = cluster_file.read().replace(
                f'"127.0.0.1:{PORT}"', f'"127.0.0.2:{PORT}"\nbind_address = "{bind_address}"'
            )
            cluster_file.seek(0)
            cluster_file.write(text)
        for host in range(2):
            cluster.stop_daemon(host, signal.SIGTERM)
        for host in range(2):
            cluster.start_daemon(host)
        cluster.start_server(1)
        caller = cluster.connect(0)

        def run_gather():
            gather = caller.gather(support.SERVICE, [1], support.make_request(), timeout=1)
            return gather.wait().status == "complete"

        support.wait_until(run_gather, 10, "a gather before the firewall")
        subprocess.run(["nft", "-f", "-"], input=FIREWALL_RULES, text=True, check=True)
        start_time = time.monotonic()
        while (elapsed := time.monotonic() - start_time) < RECOVERY_TIMEOUT:
            if run_gather():
                return False, f"host 1 answered after {elapsed:.1f} s"
            time.sleep(0.1)
        return True, (
            f"no gather reached host 1 for {RECOVERY_TIMEOUT} s, and unreachable_peers is "
            f"{cluster.get_metrics(0)['node']['unreachable_peers']}"
        )


support.run_reproduction(check_promise, __doc__)
