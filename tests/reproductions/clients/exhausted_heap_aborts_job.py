#!/usr/bin/python3
"""A26, C2: a job without free memory must get errors from the library, and not be aborted (K811).

A C job starts a wide gather. Until that ends, it keeps calling malloc at its RLIMIT_DATA, and so
takes the reserve that the library frees. The control has no limit, and allocates nothing.
"""

import subprocess

from support import describe_result, require, run_reproduction

SOURCE = r"""
#include <coflow/coflow.h>
#include <malloc.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

static sem_t has_ended;
static void* volatile last_block;

static void ignore_result(void* context, const coflow_shard_result* result) {}

static void handle_update(void* context, coflow_error error, const coflow_gather_update* update) {
  if (error != COFLOW_OK || update->is_final) sem_post(&has_ended);
}

int main(int argc, char** argv) {
  mallopt(M_ARENA_MAX, 1);
  sem_init(&has_ended, 0, 0);
  coflow_client* client = NULL;
  const uint16_t host = 1;
  static coflow_shard shards[16384];
  for (size_t index = 0; index < 16384; ++index) shards[index] = (coflow_shard){&host, 1};
  const coflow_gather_options options = {
      .service = "slow", .timeout_ns = 5000000000, .shards = shards, .shard_count = 16384};
  if (coflow_connect(argv[1], &client) != COFLOW_OK ||
      coflow_start_gather(client, &options, ignore_result, handle_update, NULL, NULL) != COFLOW_OK)
    return 2;
  usleep(200000);
  if (argv[2][0] == 'T') {
    sem_wait(&has_ended);
    _exit(0);
  }
  setrlimit(RLIMIT_DATA, &(struct rlimit){256 << 20, 256 << 20});
  while (sem_trywait(&has_ended) != 0) {
    for (size_t size = 1 << 16; size > 0; size /= 2) {
      while ((last_block = malloc(size)) != NULL) continue;
    }
  }
  _exit(0);
}
"""


def run_scenario(cluster, is_control):
    server = cluster.start_cli(1, "serve", "slow", "--threads", 8, "--", "seq", 1000)
    require("serving" in server.stdout.readline(), "coflow serve did not start")
    command = [
        cluster.compile_program("job.c", SOURCE),
        cluster.get_socket_path(0),
        str(is_control),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    require(result.returncode <= 0, "the gather did not start")
    return [f"the job ended with {describe_result(result)}"] if result.returncode else []


run_reproduction(run_scenario, __doc__, host_count=2)
