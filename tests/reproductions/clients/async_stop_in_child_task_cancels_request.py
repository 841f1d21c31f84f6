#!/usr/bin/python3
"""Q13, Y6: `stop_serving` does not wait when a handler of that service calls it.

The handler awaits it through `asyncio.gather`, as it would to stop several services. The call waits
for its own request, which is then cancelled. The control awaits it directly.
"""

import asyncio

from support import run_reproduction


async def request_stop(socket_path, is_control):
    import coflow

    async with await coflow.AsyncClient.connect(socket_path) as client:

        async def handle_request(request):
            stop = client.stop_serving("admin")
            await (stop if is_control else asyncio.gather(stop))
            return b"stopped"

        await client.serve("admin", handle_request)
        return await client.gather("admin", [client.host_id], timeout=3)


def run_scenario(cluster, is_control):
    update = asyncio.run(request_stop(cluster.get_socket_path(0), is_control))
    return [] if update.status == "complete" else [f"the gather missed: {update.miss_reason}"]


run_reproduction(run_scenario, __doc__)
