#!/usr/bin/python3
"""A5, Q9: coflow_find_coflows with min_age_ns INT64_MAX never returns, and disables its client.

The daemon closes the connection for the request, and the library repeats it at each reconnection.
The client's service stays unreachable. The control passes a min_age_ns of one day.
"""

import subprocess
import time

from support import require, run_reproduction

JOB_SOURCE = r"""
#include <coflow/coflow.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void handle_request(void* context, coflow_request* request) {
  coflow_reply(request, "reply", 5);
}

int main(int argument_count, char** arguments) {
  const coflow_filter filter = {.min_age_ns = atoll(arguments[2])};
  coflow_client* client;
  coflow_report_list* list;
  setbuf(stdout, NULL);
  if (coflow_connect(arguments[1], &client)) return 1;
  if (coflow_serve(client, "search", handle_request, NULL, NULL)) return 1;
  puts("serving");
  getchar();
  printf("%d\n", coflow_find_coflows(client, &filter, &list));
  return pause();
}
"""
GATHER_COUNT = 20


def run_scenario(cluster, is_control):
    min_age_ns = 86400 * 10**9 if is_control else 2**63 - 1
    command = [cluster.compile_program("job.c", JOB_SOURCE), cluster.get_socket_path(0), min_age_ns]
    job = cluster.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.readline(), "the job did not start")
    job.stdin.close()
    time.sleep(5)
    caller = cluster.connect_client(1)
    reply_count = sum(
        caller.gather("search", [0], timeout=1).wait().reply_count for _ in range(GATHER_COUNT)
    )
    job.kill()
    violations = [] if job.stdout.read() else ["coflow_find_coflows has not returned after 5 s"]
    if reply_count < GATHER_COUNT:
        violations.append(f"its service answered {reply_count} of {GATHER_COUNT} gathers")
    return violations


run_reproduction(run_scenario, __doc__)
