"""Damaged files, memory limits, paused daemons, signals and fork, as a job meets them."""

import asyncio
import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import textwrap
import threading
import time

import pytest
from conftest import wait_until

import coflow

PRELUDE = """
import os, re, resource, signal, sys, threading, coflow
signal.signal(signal.SIGINT, signal.default_int_handler)
client = coflow.Client(sys.argv[1])
"""


@pytest.fixture
def start_job(cluster, start_process):
    def start(script, *arguments):
        source = PRELUDE + textwrap.dedent(script)
        command = [sys.executable, "-uc", source, cluster.get_socket_path(0), *map(str, arguments)]
        return start_process(command, stdin=subprocess.PIPE)

    return start


def store_flows(lead, sender, payloads):
    spec = lead.create_spec(1, range(len(payloads)), timeout=300)
    lead.open(spec, range(len(payloads)))
    for handle in [sender.send(spec, *item) for item in enumerate(payloads)]:
        handle.wait()
    return spec


def test_reader_detects_damage_after_the_read(cluster, lead, senders):
    payload = os.urandom((3 << 20) + 5)
    spec = store_flows(lead, senders[0], [payload])
    reader = lead.read(spec, use_readers=True).readers[0]
    paths = cluster.get_data_directory(0).rglob("*")
    (blob_path,) = [path for path in paths if path.stat().st_size == len(payload)]
    with open(blob_path, "r+b") as blob:
        blob.seek(1 << 20)
        blob.write(bytes(512))
    reader.seek((2 << 20) + 7)
    assert reader.read() == payload[(2 << 20) + 7 :]
    for offset, size in ((0, len(payload)), ((1 << 20) + 3, 20)):
        reader.seek(offset)
        with pytest.raises(coflow.DataLossError):
            reader.read(size)
    assert lead.read(spec, use_readers=True).readers[0].read() == payload


def test_read_of_small_flows_respects_the_memory_limit(lead, senders, start_job):
    spec = store_flows(lead, senders[0], [bytes(1 << 20)] * 120)
    job = start_job(
        """
        status = open("/proc/self/status").read()
        limit = (int(re.search(r"VmData:\\s*(\\d+)", status)[1]) << 10) + (90 << 20)
        resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
        try:
            client.read(coflow.Spec(sys.argv[2]))
        except coflow.ResourceExhaustedError:
            print(len(client.read(coflow.Spec(sys.argv[2]), range(10)).flows))
        """,
        spec,
    )
    assert job.communicate(timeout=60)[0] == "10\n"


def test_release_fails_with_a_read_that_lacks_memory(cluster, lead, senders, start_job):
    spec = store_flows(lead, senders[0], [bytes(1 << 20)] * 120)
    job = start_job(
        """
        import asyncio

        async def read_and_release(spec, daemon_pid):
            client = await coflow.AsyncClient.connect(sys.argv[1])
            status = open("/proc/self/status").read()
            limit = (int(re.search(r"VmData:\\s*(\\d+)", status)[1]) << 10) + (90 << 20)
            resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
            os.kill(daemon_pid, signal.SIGSTOP)
            calls = client.read(spec), client.release(spec)
            os.kill(daemon_pid, signal.SIGCONT)
            for result in await asyncio.gather(*calls, return_exceptions=True):
                print(type(result).__name__)

        asyncio.run(read_and_release(coflow.Spec(sys.argv[2]), int(sys.argv[3])))
        """,
        spec,
        cluster.get_process(0).pid,
    )
    assert job.communicate(timeout=60)[0].split() == ["ResourceExhaustedError"] * 2
    assert len(lead.read(spec).flows) == 120
    lead.release(spec)


def test_read_below_16_mib_respects_the_memory_limit(lead, senders, start_job):
    spec = store_flows(lead, senders[0], [bytes(1 << 20)] * 15)
    job = start_job(
        """
        status = open("/proc/self/status").read()
        limit = (int(re.search(r"VmData:\\s*(\\d+)", status)[1]) << 10) + (8 << 20)
        resource.setrlimit(resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
        try:
            client.read(coflow.Spec(sys.argv[2]))
        except coflow.ResourceExhaustedError:
            resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
            print(len(client.read(coflow.Spec(sys.argv[2])).flows))
        """,
        spec,
    )
    assert job.communicate(timeout=60)[0] == "15\n"


def test_running_read_counts_once_against_the_memory_limit(lead, senders, start_job):
    spec = store_flows(lead, senders[0], [bytes(128 << 20)] * 2)
    job = start_job(
        """
        import concurrent.futures

        def get_data_size():
            return int(re.search(r"VmData:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10

        spec = coflow.Spec(sys.argv[2])
        initial_size = get_data_size()
        first_read = concurrent.futures.ThreadPoolExecutor().submit(client.read, spec, [0])
        # The second Read starts as soon as the first has allocated its buffer.
        while get_data_size() < initial_size + (128 << 20) and not first_read.done():
            pass
        limit = get_data_size() + (224 << 20)
        resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
        print(len(client.read(spec, [1]).flows), len(first_read.result().flows))
        """,
        spec,
    )
    assert job.communicate(timeout=60)[0] == "1 1\n"


def test_ended_gathers_count_as_queued_bytes(cluster, lead):
    lead.serve("echo", lambda request: b"reply")
    cluster.get_process(0).send_signal(signal.SIGSTOP)
    with pytest.raises(coflow.ResourceExhaustedError):
        for _ in range(100):
            lead.gather("echo", [0], bytes(1_000_000), timeout=0.002).wait()
    cluster.get_process(0).send_signal(signal.SIGCONT)
    lead.find_coflows()
    assert [reply.payload for reply in lead.gather("echo", [0], timeout=60)] == [b"reply"]


def test_relative_socket_path_reconnects_after_chdir(cluster, cluster_directory, monkeypatch):
    directory = cluster_directory / ("d" * 120)
    directory.mkdir()
    monkeypatch.chdir(directory)
    with coflow.Client("../host0.sock") as client:
        monkeypatch.chdir("/")
        cluster.restart_host(0)
        assert client.find_coflows() == []
        assert len(client.list_hosts()) == 3


def test_list_hosts_waits_for_a_restart(cluster, lead):
    cluster.stop_host(0)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        hosts = executor.submit(lead.list_hosts)
        assert not concurrent.futures.wait([hosts], timeout=0.2).done
        cluster.start_host(0)
        assert len(hosts.result()) == 3


def test_handler_thread_survives_an_unprintable_exception(lead):
    class UnprintableError(Exception):
        def __str__(self):
            raise RuntimeError

    def handle_request(request):
        raise UnprintableError

    lead.serve("test", handle_request)
    for _ in range(2):
        (reply,) = lead.gather("test", [0], timeout=30)
        assert "UnprintableError" in str(reply.error)


def test_close_fails_requests_while_find_coflows_waits(cluster):
    async def run_job():
        client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
        daemon = cluster.get_process(0)
        daemon.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, daemon.pid, os.WSTOPPED)
        listing = asyncio.create_task(client.find_coflows())
        await asyncio.sleep(0)
        client.close()
        with pytest.raises(coflow.UnavailableError):
            await asyncio.wait_for(listing, 30)

    asyncio.run(run_job())


def test_wait_for_an_inherited_request_fails(start_job):
    job = start_job(
        """
        send = client.send(client.create_spec(1, [0], timeout=600), 0, b"flow")
        if os.fork() == 0:
            try:
                send.wait(30)
            except coflow.UnavailableError:
                print("unavailable")
            os._exit(0)
        os.wait()
        """
    )
    assert job.communicate(timeout=60)[0] == "unavailable\n"


def test_blocked_send_runs_signal_handlers(cluster, start_job):
    job = start_job(
        """
        client = coflow.Client(sys.argv[1], reconnect_timeout=600)
        spec = client.create_spec(1, [0], timeout=600)
        os.kill(int(sys.argv[2]), signal.SIGSTOP)
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            while True:
                signal.alarm(2)
                client.send(spec, 0, bytes(2000))
        except KeyboardInterrupt:
            print("interrupted")
        """,
        cluster.get_process(0).pid,
    )
    assert job.communicate(timeout=60)[0] == "interrupted\n"
    assert job.returncode == 0


@pytest.mark.parametrize("work_seconds, timeout", [(0.5, 60), (600, 0.5)])
def test_async_handler_may_work_after_its_reply_until_the_timeout(cluster, work_seconds, timeout):
    finished = threading.Event()

    async def handle_request(request):
        request.reply(b"accepted")
        await asyncio.sleep(work_seconds)
        finished.set()

    async def run_job():
        async with await coflow.AsyncClient.connect(cluster.get_socket_path(0)) as client:
            await client.serve("test", handle_request)
            await client.gather("test", [0], timeout=60)
            await client.stop_serving("test", timeout)

    asyncio.run(run_job())
    assert finished.is_set() == (work_seconds < timeout)


@pytest.fixture
def start_serve(cluster, start_process):
    def start(script, prefix=()):
        command = [cluster.cli_path, "serve", "test", "--socket", cluster.get_socket_path(0)]
        assert start_process([*prefix, *command, "--", "sh", "-c", script]).stdout.readline()

    return start


def test_serve_with_ignored_sigchld(lead, start_serve):
    start_serve("echo reply", prefix=["env", "--ignore-signal=CHLD"])
    (reply,) = lead.gather("test", [0], timeout=60)
    assert reply.error is None and reply.payload == b"reply\n"


@pytest.mark.parametrize(
    "template",
    [
        "timeout 200 {};",
        "setsid --wait timeout 200 {} > /dev/null;",
        "setsid {} &",
        """setsid sh -c '"$@" &' - {};""",
        """setsid sh -c '("$@" | cat; :) &' - {};""",
        """setsid sh -c '(setsid "$@" > /dev/null & wait) &' - {};""",
    ],
    ids=[
        "same_session",
        "new_session",
        "orphan_in_new_session",
        "session_without_leader",
        "child_of_orphan",
        "child_of_orphan_in_new_session",
    ],
)
def test_serve_kills_a_child_in_another_process_group(
    lead, start_serve, cluster_directory, template
):
    id_path = cluster_directory / "child_id"
    command = template.format(f"sh -c 'echo $$ > {id_path}; exec sleep $0' $n")
    start_serve(f"read n; {command} echo done")

    def has_child_ended():
        try:
            return ") Z " in pathlib.Path(f"/proc/{child_id}/stat").read_text()
        except OSError:
            return True

    with lead.gather("test", [0], b"100\n", timeout=60):
        wait_until(lambda: id_path.exists() and id_path.read_text())
        child_id = int(id_path.read_text())
    wait_until(has_child_ended, timeout=30)
    assert [reply.payload for reply in lead.gather("test", [0], b"0\n", timeout=60)] == [b"done\n"]


def test_readers_keep_no_pages_of_a_flow_resident(lead, senders):
    def get_mapped_size():
        status = pathlib.Path("/proc/self/status").read_text()
        return sum(map(int, re.findall(r"Rss(?:File|Shmem):\s*(\d+)", status))) << 10

    flow_size = 64 << 20
    spec = store_flows(lead, senders[0], [bytes(flow_size)])
    wait_until(lambda: "memfd:coflow" not in pathlib.Path("/proc/self/maps").read_text())
    size_limit = get_mapped_size() + flow_size // 4
    reader = lead.read(spec, use_readers=True).readers[0]
    assert get_mapped_size() < size_limit
    for read_size in (50_000, flow_size):
        reader.seek(0)
        while reader.read(read_size):
            pass
        assert get_mapped_size() < size_limit


def test_large_replies_wait_for_a_paused_caller(cluster, senders, start_job):
    def get_received_size():
        status = json.loads(cluster.run_cli(0, "status", "--json").stdout)
        return status["node"]["payload_bytes_received"]

    reply = bytes(8 << 20)
    for client in senders:
        client.serve("blob", lambda request: reply)
    job = start_job(
        """
        gather = client.gather("blob", [1, 2] * 20, timeout=60, zero_copy=True)
        client.find_coflows()
        os.kill(os.getpid(), signal.SIGSTOP)
        print(gather.wait().status)
        """
    )
    os.waitid(os.P_PID, job.pid, os.WSTOPPED)
    sizes = [0]
    while sizes[-1] == 0 or sizes[-1] != sizes[-2]:
        time.sleep(1)
        sizes.append(get_received_size())
    job.send_signal(signal.SIGCONT)
    assert job.communicate(timeout=120)[0] == "complete\n"
    assert sizes[-1] < 40 * len(reply)


def test_close_waits_for_a_service_that_is_already_draining(lead, senders):
    is_stopping = threading.Event()

    def handle_request(request):
        senders[0].stop_serving("test", timeout=60)
        is_stopping.set()
        return None if request.wait_for_cancellation(1) else b"reply"

    senders[0].serve("test", handle_request)
    gather = lead.gather("test", [1], timeout=60)
    assert is_stopping.wait(60)
    senders[0].close(timeout=60)
    assert [reply.payload for reply in gather] == [b"reply"]


def test_close_stops_an_embedded_node_that_has_another_reference(cluster, cluster_directory):
    cluster.stop_host(0)
    cluster_file = cluster_directory / "cluster.toml"
    # The thread that starts a node holds its operation for a moment after the reply.
    operation = coflow._base.start_embedded_node(cluster_file, 0, None, None)
    coflow._waiting.wait_for_reply(operation).close()
    coflow.Client.start_embedded(cluster_file, 0).close()


def test_small_file_is_never_sent_as_a_mixture_of_versions(lead, senders, start_job):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        start_job(
            """
            descriptor = os.open(sys.argv[2], os.O_WRONLY)
            while True:
                for content in (b"A" * 60000, b"B" * 30000):
                    os.ftruncate(descriptor, 0)
                    os.pwrite(descriptor, content, 0)
            """,
            file.name,
        )
        wait_until(lambda: os.stat(file.name).st_size > 0)

        def start_send(spec, flow_id):
            with contextlib.suppress(coflow.DataLossError):
                return senders[0].send_file(spec, flow_id, file.name)
            return senders[0].send(spec, flow_id, b"")

        flow_ids, end_time = range(500), time.monotonic() + 10
        while time.monotonic() < end_time:
            spec = lead.create_spec(1, flow_ids, timeout=300, recomputable=True)
            lead.open(spec, flow_ids)
            for handle in [start_send(spec, flow_id) for flow_id in flow_ids]:
                handle.wait()
            for flow in map(bytes, lead.read(spec).flows.values()):
                assert b"A" not in flow or b"B" not in flow
            lead.release(spec)


def test_relative_socket_path_works_below_a_private_directory(cluster_directory, start_job):
    directory = cluster_directory / "private/work"
    directory.mkdir(parents=True)
    (directory / "socket").hardlink_to(cluster_directory / "host0.sock")
    job = start_job(
        """
        os.chdir(sys.argv[2])
        os.chmod(".", 0o755)
        os.chmod("..", 0)
        if os.getuid() == 0:
            os.setuid(12345)
        print(len(coflow.Client("socket").list_hosts()))
        """,
        directory,
    )
    output = job.communicate(timeout=60)[0]
    directory.parent.chmod(0o700)
    assert output == "3\n"


def test_close_fails_a_serve_that_waits_for_its_daemon(cluster):
    async def serve_and_close():
        client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
        cluster.kill_host(0)
        serve = asyncio.ensure_future(client.serve("search", lambda request: b""))
        await asyncio.sleep(0.1)
        await client.aclose()
        with pytest.raises(coflow.UnavailableError):
            await asyncio.wait_for(serve, 20)

    asyncio.run(serve_and_close())


def test_calls_within_a_large_memory_quota_keep_the_connection(cluster, cluster_directory, lead):
    cluster_file = cluster_directory / "cluster.toml"
    cluster_file.write_text(f"memory_quota_bytes = {4 << 30}\n{cluster_file.read_text()}")
    cluster.restart_host(1)
    with coflow.Client(cluster.get_socket_path(1)) as server:
        server.serve("test", lambda request: b"reply", concurrency=512)
        assert lead.gather("test", [1] * 400, bytes(1 << 20), timeout=60).wait().reply_count == 400
