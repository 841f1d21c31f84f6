"""A release that follows an unfinished read of its client."""

import asyncio
import signal
import threading

import pytest
from conftest import wait_until

import coflow

TIMEOUT = 120


def open_coflow(lead, coflow_id=1):
    spec = lead.create_spec(coflow_id, [0], timeout=TIMEOUT)
    lead.open(spec, [0])
    return spec


def is_released(client, spec):
    try:
        client.read(spec)
    except coflow.NotFoundError:
        return True
    return False


def cancel_read_and_close(cluster, spec, releases_first):
    async def run_job():
        async with await coflow.AsyncClient.connect(cluster.get_socket_path(0)) as client:
            read = asyncio.create_task(client.read(spec))
            await asyncio.sleep(0)
            if releases_first:
                client.release_lazily(spec)
            read.cancel()
            if not releases_first:
                client.release_lazily(spec)

    asyncio.run(run_job())


def test_release_after_a_cancelled_read_survives_close(cluster, lead, senders):
    spec = open_coflow(lead)
    cancel_read_and_close(cluster, spec, releases_first=False)
    senders[0].send(spec, 0, b"row").wait()
    wait_until(lambda: is_released(lead, spec), timeout=30)


def test_release_before_the_cancellation_of_a_read_frees_nothing(cluster, lead, senders):
    spec = open_coflow(lead)
    cancel_read_and_close(cluster, spec, releases_first=True)
    senders[0].send(spec, 0, b"row").wait()
    assert lead.read(spec).flows == {0: b"row"}


def test_release_after_an_interrupted_read_survives_close(cluster, lead, senders):
    spec = open_coflow(lead)

    def interrupt_wait(signal_number, frame):
        if frame.f_code.co_name == "_poll_notifier":
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise KeyboardInterrupt

    previous_handler = signal.signal(signal.SIGALRM, interrupt_wait)
    try:
        with coflow.Client(cluster.get_socket_path(0)) as client:
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
                client.read(spec)
            client.release_lazily(spec)
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
    senders[0].send(spec, 0, b"row").wait()
    wait_until(lambda: is_released(lead, spec), timeout=30)


@pytest.mark.parametrize("is_paced", [False, True])
def test_release_behind_a_full_socket_survives_close(cluster, lead, senders, is_paced):
    spec = open_coflow(lead)
    senders[0].send(spec, 0, b"row").wait()
    shuffle = lead.create_spec(2, range(200), timeout=600)
    lead.open(shuffle, range(200))
    daemon = cluster.get_process(0)
    with coflow.Client(cluster.get_socket_path(0)) as client:
        if is_paced:
            client.gather("absent", [0], timeout=50).wait()
        daemon.send_signal(signal.SIGSTOP)
        for flow_id in range(200):
            client.send(shuffle, flow_id, bytes(50_000))
        client.release_lazily(spec)
        threading.Timer(0.1, daemon.send_signal, [signal.SIGCONT]).start()
    wait_until(lambda: is_released(lead, spec), timeout=30)
