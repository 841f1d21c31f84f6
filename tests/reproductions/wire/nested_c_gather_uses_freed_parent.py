#!/usr/bin/python3
"""C4, C5, Q15: a C handler can start a nested gather and answer its request from the final update.

An aggregator on host 1 does that for each request, as the C++ example in docs/gather.md does. No fault
is injected: a nested gather only has to end before coflow_start_gather returns. In the control, the
answer also waits for coflow_start_gather to return.
"""

import os
import subprocess
import time

from support import Cluster, SetupError, run_reproduction

DURATION = 60
SOURCE = r"""
#include <coflow/coflow.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef struct {
  coflow_request* request;
  atomic_int reference_count;
} Answer;

static coflow_client* client;
static int waits_for_start;

static void release_answer(Answer* answer) {
  if (atomic_fetch_sub(&answer->reference_count, 1) != 1) return;
  coflow_reply(answer->request, "merged", 6);
  free(answer);
}

static void ignore_result(void* context, const coflow_shard_result* result) {}

static void handle_update(void* context, coflow_error error, const coflow_gather_update* update) {
  if (error != COFLOW_OK || update->is_final) release_answer(context);
}

static void handle_aggregate(void* context, coflow_request* request) {
  static const uint16_t host = 1;
  static const coflow_shard shard = {&host, 1};
  const coflow_gather_options options = {
      .service = "search", .shards = &shard, .shard_count = 1, .parent = request};
  Answer* answer = malloc(sizeof *answer);
  *answer = (Answer){request, 1 + waits_for_start};
  if (coflow_start_gather(client, &options, ignore_result, handle_update, answer, NULL)) exit(2);
  if (waits_for_start) release_answer(answer);
}

static void handle_search(void* context, coflow_request* request) { coflow_reply(request, "hit", 3); }

int main(int argument_count, char** arguments) {
  const coflow_serve_options options = {.thread_count = 4};
  const coflow_handler handler = arguments[2][0] == 'a' ? handle_aggregate : handle_search;
  waits_for_start = atoi(arguments[3]);
  if (coflow_connect(arguments[1], &client)) return 2;
  if (coflow_serve(client, arguments[2], handler, NULL, &options)) return 2;
  puts("registered");
  fflush(stdout);
  sleep(300);
}
"""


def check_promise(arguments):
    # With two CPUs, the write that wakes the daemon more often preempts the handler.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    with Cluster(arguments.build_directory, 2) as cluster:
        program = cluster.compile_c_program(SOURCE)
        for service in ("search", "aggregate"):
            command = [program, cluster.get_socket_path(1), service, str(int(arguments.control))]
            aggregator = subprocess.Popen(command, stdout=subprocess.PIPE)
            cluster.processes.append(aggregator)
            if not aggregator.stdout.readline():
                raise SetupError(f"the server of {service} did not start")
        caller = cluster.connect(0)
        start_time = time.monotonic()
        query_count = 0
        while aggregator.poll() is None and time.monotonic() < start_time + DURATION:
            for gather in [caller.gather("aggregate", [1], timeout=0.3) for _ in range(8)]:
                query_count += gather.wait().status == "complete"
        elapsed = time.monotonic() - start_time
        exit_status = aggregator.poll()
    if exit_status == 2 or (exit_status is None and query_count == 0):
        raise SetupError(f"exit status {exit_status} after {query_count} complete queries")
    state = "is running" if exit_status is None else f"has died of signal {-exit_status}"
    return (
        exit_status is not None,
        f"after {query_count} queries in {elapsed:.1f} s, the aggregator {state}",
    )


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)
