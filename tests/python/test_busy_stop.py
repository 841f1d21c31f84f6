"""A planned restart beside work that lasts for the whole stop."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from conftest import Cluster
from host_support import open_coflow

import coflow


def test_stop_beside_a_long_gather_defers_a_gather_that_it_would_end(
    cluster: Cluster, senders: list[coflow.Client]
) -> None:
    cluster.restart_host(0, "--drain-timeout-ms", "5000")
    is_called, has_restarted = threading.Event(), threading.Event()

    def handle_slow_request(request: coflow.Request) -> bytes:
        is_called.set()
        has_restarted.wait(100)
        return b"reply"

    senders[0].serve("slow", lambda request: b"reply")
    senders[1].serve("slow", handle_slow_request)
    daemon = cluster.get_process(0)
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        long_gather = lead.gather("slow", [2], timeout=60)
        assert is_called.wait(100)
        daemon.terminate()
        time.sleep(4)
        gather = lead.gather("slow", [1, 2], timeout=50)
        daemon.wait(100)
        cluster.start_host(0)
        has_restarted.set()
        assert gather.wait().status == "complete"
        long_gather.wait()


def test_client_that_keeps_reading_is_told_of_the_restart(
    cluster: Cluster, lead: coflow.Client, senders: list[coflow.Client]
) -> None:
    spec = open_coflow(lead, 20)
    for send in [senders[0].send(spec, flow_id, bytes(500_000)) for flow_id in range(20)]:
        send.wait(60)
    has_restarted = threading.Event()
    senders[0].serve("slow", lambda request: b"reply" if has_restarted.wait(100) else b"")

    def read_flows() -> None:
        while not has_restarted.is_set():
            assert len(lead.read(spec).flows) == 20

    with ThreadPoolExecutor(4) as executor:
        readers = [executor.submit(read_flows) for _ in range(4)]
        try:
            gather = lead.gather("slow", [1], timeout=60)
            time.sleep(1)
            cluster.get_process(0).terminate()
            cluster.get_process(0).wait(100)
            cluster.start_host(0)
        finally:
            has_restarted.set()
    assert [reader.exception() for reader in readers] == [None] * 4
    assert gather.wait().status == "complete"


def test_running_call_reads_and_gathers_in_the_second_half_of_a_stop(
    cluster: Cluster, senders: list[coflow.Client]
) -> None:
    cluster.restart_host(0, "--drain-timeout-ms", "20000")
    lead = coflow.Client(cluster.get_socket_path(0))
    spec = open_coflow(lead)
    senders[0].send(spec, 0, b"flow").wait(60)
    senders[1].serve("inner", lambda request: b"reply")

    def handle_request(request: coflow.Request) -> bytes:
        cluster.get_process(0).terminate()
        time.sleep(11)
        assert lead.gather("inner", [2], timeout=55).wait().status == "complete"
        return bytes(lead.read(spec).flows[0])

    with lead:
        lead.serve("outer", handle_request)
        status = senders[0].gather("outer", [0], timeout=25).wait().status
        cluster.get_process(0).wait(100)
        cluster.start_host(0)
    assert status == "complete"


def test_gather_with_results_continues_after_a_planned_restart(cluster, senders):
    has_restarted = threading.Event()

    def handle_request(request):
        if request.shard_index == 1:
            has_restarted.wait(120)
        return b"reply"

    cluster.restart_host(0, "--drain-timeout-ms=100")
    senders[0].serve("search", handle_request, thread_count=4)
    with coflow.Client(cluster.get_socket_path(0)) as client:
        gather = client.gather("search", [[1], [1]], b"query", timeout=60)
        shard_indexes = []
        for result in gather:
            shard_indexes.append(result.shard_index)
            if not has_restarted.is_set():
                cluster.restart_host(0)
                has_restarted.set()
        assert (shard_indexes, gather.wait().status) == ([0, 1], "complete")
