#!/usr/bin/python3
"""Q11, Q16: two restarts of a daemon admit a caller whom the newest registration denies.

An older process serves with allow_all_users, and a newer one of the same user without it. The newer
one is suspended for a few seconds, in which the daemon restarts twice. The older process returns the
newer list only with its first renewal. Every setting is the default. The control has one restart.
"""

import os
import signal
import subprocess
import sys
import time

import support

CALLER_UID = 12345
SERVER_SOURCE = """
import sys, time, support
client = support.import_coflow(sys.argv[1]).Client(sys.argv[2])
client.serve(support.SERVICE, lambda request: b"private data")
print("registered", flush=True)
time.sleep(600)
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.start_server(1)
        newer_server = subprocess.Popen(
            [sys.executable, "-B", "-c", SERVER_SOURCE]
            + [cluster.build_directory, cluster.get_socket_path(1)],
            cwd=os.path.dirname(os.path.abspath(__file__)),
            stdout=subprocess.PIPE,
        )
        cluster.processes.append(newer_server)
        newer_server.stdout.readline()
        os.chmod(cluster.directory, 0o755)
        os.seteuid(CALLER_UID)
        try:
            caller = cluster.connect(0)
        finally:
            os.seteuid(0)

        def call_service():
            request = support.make_request()
            return list(
                caller.gather(support.SERVICE, [1], request, timeout=5, service_owner_uid=0)
            )[0]

        if not isinstance(call_service().error, cluster.coflow.PermissionDeniedError):
            raise support.SetupError("expected permission_denied before the restarts")
        newer_server.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        for _ in range(1 if arguments.control else 2):
            cluster.stop_daemon(1, signal.SIGTERM)
            cluster.start_daemon(1)
            time.sleep(1)
        error = call_service().error
        return error is None, (
            f"{time.monotonic() - start_time:.1f} s after the suspension, uid {CALLER_UID} got "
            f"{'a reply' if error is None else repr(error)}"
        )


support.run_reproduction(check_promise, __doc__)
