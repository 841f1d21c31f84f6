#!/usr/bin/python3
"""Q14: a planned restart ends the gather of a client that has just connected as node_lost.

Four jobs connect, gather from another host and close, in a loop. Failed connections do not count.
Their daemon gets SIGTERM and restarts 100 times. In the control each job keeps one connection.
"""

import signal
import subprocess
import time

from support import require, run_reproduction

JOB_SOURCE = r"""
#include <coflow/coflow.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const int keeps_connection = argument_count > 2;
  const uint16_t host = 1;
  const coflow_shard shard = {&host, 1};
  const coflow_gather_options options = {
      .service = "search", .timeout_ns = 5000000000, .shards = &shard, .shard_count = 1};
  setbuf(stdout, NULL);
  while (1) {
    coflow_client* client;
    while (coflow_connect(arguments[1], &client) != COFLOW_OK) usleep(500);
    do {
      coflow_gather_result* result;
      if (coflow_gather(client, &options, &result) != COFLOW_OK) return 1;
      if (result->update.miss_reason == COFLOW_MISS_NODE_LOST) puts("node_lost");
      coflow_free_gather_result(result);
    } while (keeps_connection);
    coflow_close_client(client);
  }
}
"""
RESTART_COUNT = 100


def run_scenario(cluster, is_control):
    server = cluster.connect_client(1)
    server.serve("search", lambda request: b"reply")
    command = [cluster.compile_program("job.c", JOB_SOURCE), cluster.get_socket_path(0)]
    command += ["keep-connection"] * is_control
    jobs = [cluster.start_process(command, stdout=subprocess.PIPE) for _ in range(4)]
    for _ in range(RESTART_COUNT):
        time.sleep(0.15)
        cluster.stop_host(0, signal.SIGTERM)
        cluster.start_host(0)
    lost_count = 0
    for job in jobs:
        require(job.poll() is None, "a gather was refused")
        job.kill()
        lost_count += len(job.stdout.readlines())
    message = f"{lost_count} gathers ended as node_lost in {RESTART_COUNT} planned restarts"
    return [message] if lost_count else []


run_reproduction(run_scenario, __doc__)
