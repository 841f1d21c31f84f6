#!/usr/bin/python3
"""Y4: `close` must fail a `serve` that is waiting for its daemon, like any unfinished request.

The daemon is stopped for a restart, and the job closes its client while `serve` waits. In the
control, the waiting request is `find_coflows`.
"""

import asyncio
import signal
import threading
import time

import support

WAIT_SECONDS = 8
RECONNECT_TIMEOUT_SECONDS = 3


def check_blocking_client(cluster, is_control):
    import coflow

    client = cluster.connect_client(0, reconnect_timeout=RECONNECT_TIMEOUT_SECONDS)

    def run_request():
        try:
            client.find_coflows() if is_control else client.serve("search", lambda request: b"")
        except coflow.UnavailableError as error:
            print(f"Client: {error!r}")

    cluster.stop_host(0, signal.SIGTERM)
    thread = threading.Thread(target=run_request, daemon=True)
    thread.start()
    time.sleep(0.3)
    client.close()
    cluster.start_host(0)
    thread.join(WAIT_SECONDS)
    return not thread.is_alive()


async def check_async_client(cluster, is_control):
    import coflow

    client = await coflow.AsyncClient.connect(
        cluster.get_socket_path(0), reconnect_timeout=RECONNECT_TIMEOUT_SECONDS
    )
    cluster.stop_host(0, signal.SIGTERM)
    task = asyncio.create_task(
        client.find_coflows() if is_control else client.serve("search", lambda request: b"")
    )
    await asyncio.sleep(0.3)
    await client.aclose()
    cluster.start_host(0)
    await asyncio.wait([task], timeout=WAIT_SECONDS)
    if task.done():
        print(f"AsyncClient: {task.exception()!r}")
    return task.done()


def run_scenario(cluster, is_control):
    has_ended_by_class = {
        "Client": check_blocking_client(cluster, is_control),
        "AsyncClient": asyncio.run(check_async_client(cluster, is_control)),
    }
    return [
        f"the request of {name} still waited {WAIT_SECONDS} s after close"
        for name, has_ended in has_ended_by_class.items()
        if not has_ended
    ]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
