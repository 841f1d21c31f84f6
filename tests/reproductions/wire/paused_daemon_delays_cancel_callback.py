#!/usr/bin/python3
"""G7, Q8: a handler is cancelled at the deadline, and its cancel callback then runs.

A C handler on host 1 registers a cancel callback for a request with a timeout of 500 ms. The daemon of
host 1 is then paused for 5 s. The control does not pause it.
"""

import select
import signal
import subprocess
import time

from support import Cluster, SetupError, run_reproduction

MAX_DELAY_MS = 1000
SOURCE = r"""
#include <coflow/coflow.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void print_delay(void* context) {
  const coflow_request* request = context;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  printf("%lld\n", (now.tv_sec * 1000000000LL + now.tv_nsec - request->deadline_ns) / 1000000);
}

static void handle_request(void* context, coflow_request* request) {
  coflow_add_cancel_callback(request, print_delay, request);
  puts("running");
}

int main(int argument_count, char** arguments) {
  coflow_client* client;
  setlinebuf(stdout);
  if (coflow_connect(arguments[1], &client)) return 2;
  if (coflow_serve(client, "search", handle_request, NULL, NULL)) return 2;
  puts("registered");
  sleep(60);
}
"""


def read_line(process):
    if not select.select([process.stdout], [], [], 20)[0] or not (
        line := process.stdout.readline()
    ):
        raise SetupError("the server printed no line within 20 s")
    return line


def check_promise(arguments):
    with Cluster(arguments.build_directory, 2) as cluster:
        command = [cluster.compile_c_program(SOURCE), cluster.get_socket_path(1)]
        server = subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0)
        cluster.processes.append(server)
        read_line(server)
        gather = cluster.connect(0).gather("search", [1], timeout=0.5)
        read_line(server)
        if not arguments.control:
            cluster.daemons[1].send_signal(signal.SIGSTOP)
            time.sleep(5)
            cluster.daemons[1].send_signal(signal.SIGCONT)
        gather.wait()
        delay_ms = int(read_line(server))
    return delay_ms > MAX_DELAY_MS, f"the cancel callback ran {delay_ms} ms after the deadline"


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)
