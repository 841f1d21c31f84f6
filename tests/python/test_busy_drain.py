"""`coflow drain` on a host whose jobs keep starting work."""

import queue
from concurrent.futures import ThreadPoolExecutor

from conftest import Cluster

import coflow


def test_drain_ends_although_the_host_always_leads_a_gather(
    cluster: Cluster, lead: coflow.Client, senders: list[coflow.Client]
) -> None:
    replies: queue.Queue[bytes] = queue.Queue()
    senders[0].serve("search", lambda request: replies.get(timeout=100))
    gathers = [lead.gather("search", [1], timeout=55)]
    with ThreadPoolExecutor(1) as executor:
        drain = executor.submit(cluster.run_cli, 0, "drain", "--timeout", "20s")
        while not drain.done():
            # A gather gets a reply only after the start of the next one.
            gathers.append(lead.gather("search", [1], timeout=55))
            assert cluster.run_cli(0, "status").returncode == 0
            replies.put(b"reply")
    replies.put(b"reply")
    assert drain.result().returncode == 0, drain.result().stdout
    assert all(gather.wait().status == "complete" for gather in gathers)
