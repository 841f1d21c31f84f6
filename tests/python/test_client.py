"""The blocking client, on a real local cluster."""

import array
import concurrent.futures
import gc
import hashlib
import mmap
import os
import pickle
import random
import sys
import time
import tracemalloc

import pytest
from conftest import wait_until

import coflow

# Long enough for a loaded machine; no test waits for it.
TIMEOUT = 120


def open_coflow(lead, flows, timeout=TIMEOUT, **options):
    spec = lead.create_spec(random.getrandbits(64), flows, timeout=timeout, **options)
    lead.open(spec, flows)
    return spec


@pytest.mark.parametrize("size", [0, 1, 100, 70_000, 3_000_000])
def test_fan_in_delivers_every_byte(lead, senders, size):
    payloads = [random.Random(index).randbytes(size) for index in range(len(senders))]
    spec = open_coflow(lead, range(len(senders)))
    sends = [sender.send(spec, index, payloads[index]) for index, sender in enumerate(senders)]

    result = lead.read(spec)
    for send in sends:
        send.wait()
        assert send.is_done()
    lead.release(spec)

    assert (result.status, result.missing_flows) == (coflow.Status.COMPLETE, [])
    assert {key: bytes(view) for key, view in result.flows.items()} == dict(enumerate(payloads))


def test_coflows_are_found_and_released_by_owner_and_age(lead, senders):
    spec, running_spec = open_coflow(lead, [0]), open_coflow(lead, [0])
    senders[0].send(spec, 0, b"data").wait()
    lead.read(spec)
    [report] = lead.find_coflows(owner_uid=spec.owner_uid, min_age=0)
    assert (report.spec, report.update.status, report.received_bytes) == (spec, "complete", 4)
    assert [report.spec for report in lead.find_coflows(running_only=True)] == [running_spec]
    assert lead.release_coflows(min_age=3600) == []
    assert lead.release_coflows(min_age=0, owner_uid=spec.owner_uid + 1) == []
    assert [report.spec for report in lead.release_coflows(min_age=0)] == [spec]
    with pytest.raises(coflow.NotFoundError):
        lead.read(spec, allow_unknown_status=True)


def test_retention_releases_the_flows(lead, senders):
    spec = open_coflow(lead, [0], retention=0.5)
    assert spec.retention == 1
    senders[0].send(spec, 0, b"data").wait()
    with pytest.raises(coflow.NotFoundError):
        wait_until(lambda: not lead.read(spec))


def test_flows_of_a_lost_receiver_are_moved(cluster, lead, senders):
    spec = open_coflow(lead, [coflow.ExpectedFlow(0, receiver=2)])
    cluster.kill_host(2)
    assert next(update for update in lead.watch(spec) if update.at_risk).unreachable_host == 2
    lead.move_receiver(spec, 2, 1)
    lead.send(spec, 0, b"moved", receiver=1).wait()
    assert senders[0].read(spec).flows == {0: b"moved"}


def test_byte_ranges_of_a_file(lead, senders, tmp_path):
    path = tmp_path / "partitions"
    path.write_bytes(b"abcdef")
    spec = open_coflow(lead, [0, 1])
    with pytest.raises(coflow.InvalidArgumentError, match="offset needs a size"):
        senders[0].send_file(spec, 0, path, offset=2)
    senders[0].send_file(spec, 0, path, offset=2, size=3)
    senders[0].send_file(spec, 1, path, size=0).wait()
    assert lead.read(spec).flows == {0: b"cde", 1: b""}


def test_one_to_many_with_named_hosts_and_a_file(lead, senders, tmp_path):
    hosts = lead.list_hosts()
    assert hosts == {"host0": 0, "host1": 1, "host2": 2}
    path = tmp_path / "données.bin"
    path.write_bytes(b"file" * 50_000)
    spec = open_coflow(lead, [coflow.ExpectedFlow(0, hosts["host1"]), coflow.ExpectedFlow(1, 2)])
    lead.send(spec, 0, b"buffer", receiver=hosts["host1"])
    lead.send_file(spec, 1, path, receiver=senders[1].host_id).wait()

    assert senders[0].read(spec).flows == {0: b"buffer"}
    assert senders[1].read(spec, [1]).flows == {1: path.read_bytes()}


def test_sends_any_contiguous_buffer(lead, senders):
    with mmap.mmap(-1, 5000) as mapping:
        buffers = [bytearray(b"ab"), array.array("d", [1.5, 2.5]), memoryview(b"abc")[1:], mapping]
        expected = dict(enumerate(map(bytes, buffers)))
        spec = open_coflow(lead, range(len(buffers)))
        for send in [senders[0].send(spec, *item) for item in enumerate(buffers)]:
            send.wait()
    assert lead.read(spec).flows == expected


def test_buffer_is_borrowed_until_the_result(lead, senders):
    spec = open_coflow(lead, [0, 1])
    data = bytearray(1000)
    reference_count = sys.getrefcount(data)
    send = senders[0].send(spec, 0, data)
    with pytest.raises(BufferError):
        data.clear()
    senders[1].send(spec, 1, b"")
    send.wait()
    data.clear()
    assert sys.getrefcount(data) == reference_count


def test_received_view_is_read_only_uncopied_and_outlives_the_client(cluster, senders):
    payload = random.randbytes(4_000_000)
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        spec = open_coflow(lead, [0])
        tracemalloc.start()
        senders[0].send(spec, 0, payload)
        view = lead.read(spec).flows[0]
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        lead.release(spec)
    del lead
    gc.collect()
    assert peak_bytes < len(payload) / 10
    assert view.readonly
    assert hashlib.sha256(view).digest() == hashlib.sha256(payload).digest()


def test_missed_coflow_names_late_flows_and_keeps_partial_results(lead, senders):
    spec = open_coflow(lead, [0, coflow.ExpectedFlow(1, sender=2)], timeout=3)
    send = senders[0].send(spec, 0, b"on time")

    updates = list(lead.watch(spec))
    assert [update.is_final for update in updates] == [False] * (len(updates) - 1) + [True]
    assert (updates[-1].status, updates[-1].miss_reason) == ("missed", "deadline")
    assert [(flow.id, flow.sender) for flow in updates[-1].late_flows] == [(1, 2)]
    assert lead.read(spec) == coflow.ReadResult(coflow.Status.MISSED, {0: b"on time"}, [1])
    with pytest.raises(coflow.MissedError):
        send.wait()


def test_status_deadline_and_cancel(lead, senders):
    earliest_deadline = time.monotonic() + TIMEOUT
    spec = lead.create_spec(1, [0], timeout=TIMEOUT)
    updates = lead.open_and_watch(spec, [0])
    update = lead.get_status(spec)
    assert not update.is_final
    assert earliest_deadline <= update.deadline <= time.monotonic() + TIMEOUT

    assert senders[0].cancel(spec).miss_reason == coflow.MissReason.CANCELLED
    assert list(updates)[-1].status == lead.wait(spec).status == coflow.Status.MISSED


def test_wait_can_time_out_and_be_repeated(lead, senders):
    spec = open_coflow(lead, [0, 1])
    send = senders[0].send(spec, 0, b"first")
    with pytest.raises(TimeoutError):
        send.wait(timeout=0.01)
    assert not send.is_done()
    senders[1].send(spec, 1, b"second")
    send.wait()
    send.wait(timeout=0)


def test_waiting_threads_do_not_block_the_sender(lead, senders):
    specs = [open_coflow(lead, [0]) for _ in range(8)]
    with concurrent.futures.ThreadPoolExecutor(len(specs)) as pool:
        results = pool.map(lead.read, specs)
        for spec in specs:
            senders[0].send(spec, 0, str(spec).encode())
        assert [bytes(result.flows[0]).decode() for result in results] == list(map(str, specs))


def test_different_attempt_is_a_conflict(lead, senders):
    spec = open_coflow(lead, [0])
    senders[0].send(spec, 0, b"first attempt").wait()
    with pytest.raises(coflow.ConflictError):
        senders[1].send(spec, 0, b"other attempt").wait()


@pytest.mark.parametrize("method_name", ["release", "release_lazily"])
def test_release_frees_only_the_selected_flows(lead, senders, method_name):
    spec = open_coflow(lead, [0, 1])
    senders[0].send(spec, 0, b"released")
    senders[0].send(spec, 1, b"kept")
    lead.wait(spec)
    getattr(lead, method_name)(spec, [0])
    assert lead.read(spec, [1]).flows == {1: b"kept"}
    with pytest.raises(coflow.CoflowError, match="released"):
        lead.read(spec, [0])


def test_close_fails_unfinished_and_later_requests(lead, senders):
    spec = open_coflow(lead, [0, 1])
    send = senders[0].send(spec, 0, b"x")
    senders[0].close()
    with pytest.raises(coflow.UnavailableError):
        send.wait()
    with pytest.raises(coflow.UnavailableError, match="closed"):
        senders[0].send(spec, 1, b"x")


def test_unreferenced_clients_free_their_descriptors(cluster):
    def count_descriptors_after(client_count):
        for _ in range(client_count):
            coflow.Client(cluster.get_socket_path(0)).list_hosts()
        return len(os.listdir("/proc/self/fd"))

    initial_count = count_descriptors_after(1)
    assert count_descriptors_after(100) < initial_count + 50


def test_large_flows_are_mapped_only_on_request(lead, senders):
    def count_mapped_blobs() -> int:
        with open("/proc/self/maps") as mappings:
            return sum("/blob-" in line for line in mappings)

    data = bytes(300 << 20)
    spec = open_coflow(lead, [0], timeout=600)
    senders[0].send(spec, 0, data)
    copied = lead.read(spec)
    assert copied.flows[0] == data
    # The mapping from which the flow was copied is released in the background.
    wait_until(lambda: count_mapped_blobs() == 0)
    streamed = lead.read(spec, use_readers=True)
    assert not streamed.flows
    lead.release(spec)
    with streamed.readers[0] as reader:
        assert reader.read(len(data) + 1) == data
        assert count_mapped_blobs() == 1
    wait_until(lambda: count_mapped_blobs() == 0)


def test_recomputable_flows_are_read(lead, senders):
    spec = open_coflow(lead, [0], recomputable=True)
    assert coflow.Spec(str(spec)).recomputable
    senders[0].send(spec, 0, b"partition")
    assert lead.read(spec).flows == {0: b"partition"}


def test_spec_survives_str_and_pickle(lead):
    spec = lead.create_spec(2**64 - 1, range(3), timeout=1.5, weight=4, finish_late=True)
    assert (spec.id, spec.lead, spec.timeout) == (2**64 - 1, 0, 1.5)
    assert (spec.weight, spec.flow_count, spec.finish_late) == (4, 3, True)
    assert {spec, coflow.Spec(str(spec)), pickle.loads(pickle.dumps(spec))} == {spec}
    assert spec != str(spec)
    with pytest.raises(ValueError, match="unmodified"):
        coflow.Spec(str(spec)[:-2])


@pytest.mark.parametrize(
    "name, value",
    [
        ("timeout", 0),
        ("timeout", float("nan")),
        ("timeout", float("inf")),
        ("weight", 0),
        ("weight", 2**40),
        ("coflow_id", -1),
    ],
)
def test_create_spec_names_the_bad_argument(lead, name, value):
    with pytest.raises(coflow.InvalidArgumentError, match=name):
        lead.create_spec(**{"coflow_id": 1, "flows": [0], "timeout": 1, name: value})


def test_bad_requests_raise(lead, tmp_path):
    spec = open_coflow(lead, [0])
    with pytest.raises(TypeError, match="bytes-like"):
        lead.send(spec, 0, "text")
    with pytest.raises(BufferError, match="contiguous"):
        lead.send(spec, 0, memoryview(b"abcd")[::2])
    with pytest.raises(TypeError, match="flow_id"):
        lead.send(spec, 0.5, b"")
    with pytest.raises(coflow.InvalidArgumentError, match="receiver"):
        lead.send(spec, 0, b"", receiver=70_000)
    with pytest.raises(coflow.NotFoundError, match="absent"):
        lead.send_file(spec, 0, os.fsencode(tmp_path) + b"/absent\xff")
    with pytest.raises(coflow.InvalidArgumentError, match="flow_ids"):
        lead.release(spec, [])
    with pytest.raises(coflow.UnavailableError, match="absent"):
        coflow.Client(tmp_path / "absent")
