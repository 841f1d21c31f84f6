"""Interpreter shutdown, Ctrl-C and fork, each in a process of its own."""

import signal
import subprocess
import sys
import textwrap

import pytest

# A coflow that cannot finish while the test runs, because flow 1 is never sent.
PRELUDE = """
import asyncio, os, signal, sys, threading, time, coflow
signal.signal(signal.SIGINT, signal.default_int_handler)
client = coflow.Client(sys.argv[1])
spec = client.create_spec(1, [0, 1], timeout=600)
client.open(spec, [0, 1])
"""


@pytest.fixture
def start_script(cluster, start_process):
    def start(script):
        source = PRELUDE + textwrap.dedent(script)
        command = [sys.executable, "-X", "dev", "-c", source, cluster.get_socket_path(0)]
        return start_process(command, stderr=subprocess.PIPE)

    return start


def test_exit_with_unfinished_requests_and_busy_daemon_threads(start_script):
    process = start_script(
        """
        def repeat_call(function, *arguments):
            while True:
                try:
                    function(*arguments)
                except coflow.UnavailableError:
                    pass

        send = client.send(spec, 0, bytearray(1000))
        for call in [(client.read, spec), (client.get_status, spec), (client.open, spec, [0, 1]),
                     (client.send, spec, 0, bytes(1000)), (send.wait,)]:
            threading.Thread(target=repeat_call, args=call, daemon=True).start()
        time.sleep(0.1)
        """
    )
    assert process.communicate(timeout=60) == ("", "")
    assert process.returncode == 0


def test_exit_while_a_daemon_thread_creates_an_error(start_script):
    process = start_script(
        """
        import ctypes

        def create_error_slowly(code, message):
            is_creating.set()
            time.sleep(1)

        is_creating = threading.Event()
        coflow._errors.create_error = create_error_slowly
        threading.Thread(target=coflow.Spec, args=["invalid"], daemon=True).start()
        is_creating.wait()
        # The process outlives its interpreter, so that the thread wakes without one.
        libc = ctypes.CDLL(None)
        getattr(libc, "__cxa_atexit")(libc.sleep, ctypes.c_void_p(3), None)
        """
    )
    assert process.communicate(timeout=60) == ("", "")
    assert process.returncode == 0


@pytest.mark.parametrize(
    "wait_statement",
    [
        "client.read(spec)",
        "client.wait(spec)",
        "client.send(spec, 0, b'x').wait()",
        "asyncio.run(read_flows())",
    ],
)
def test_ctrl_c_interrupts_a_wait(start_script, wait_statement):
    process = start_script(
        f"""
        async def read_flows():
            await (await coflow.AsyncClient.connect(sys.argv[1])).read(spec)

        try:
            threading.Timer(0.2, lambda: print("waiting", flush=True)).start()
            {wait_statement}
        except KeyboardInterrupt:
            print(client.cancel(spec).status)
        """
    )
    assert process.stdout.readline() == "waiting\n"
    process.send_signal(signal.SIGINT)
    assert process.communicate(timeout=60) == ("missed\n", "")
    assert process.returncode == 0


def test_forked_child_connects_again_and_leaves_the_parent_working(start_script):
    process = start_script(
        """
        send = client.send(spec, 0, b"parent")
        if os.fork() == 0:
            try:
                client.get_status(spec)
            except coflow.UnavailableError as error:
                print(error, flush=True)
            coflow.Client(sys.argv[1]).send(spec, 1, b"child").wait()
            sys.exit(0)
        send.wait()
        print(os.wait()[1], [bytes(view) for view in client.read(spec).flows.values()])
        """
    )
    output, errors = process.communicate(timeout=60)
    assert errors == ""
    assert output.splitlines() == [
        "a client cannot be used after fork; connect again",
        "0 [b'parent', b'child']",
    ]
