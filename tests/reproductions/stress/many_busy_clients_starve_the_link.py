#!/usr/bin/env python3
"""R8: hundreds of busy connections of one user must not keep a daemon from reading datagrams.

Uid 1001 has 1,000 connections to host 0, and keeps 8 gathers to a service of that host in flight on
each. Host 1 calls the same host 100 times a second, with replies of 1 KB and a timeout of 100 ms.
Every setting is the default. --control has 8 connections.
"""

import os
import subprocess

from support import Cluster, SetupError, make_request, run_gathers, run_reproduction

JOB_SOURCE = r"""
#include <coflow/client.h>
#include <sys/resource.h>
#include <unistd.h>
#include <cstdio>

void StartGather(coflow::Client* client) {
  client->GatherAsync({.service = "absent", .timeout = std::chrono::seconds(5), .shards = {{0}}},
                      nullptr, [client](coflow::Result<coflow::GatherUpdate> update) {
                        if (!update || coflow::IsTerminal(update->status)) StartGather(client);
                      });
}

int main(int, char** argv) {
  alarm(600);
  const rlimit limit{8192, 8192};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0 || setuid(1001) != 0) return 1;
  std::vector<coflow::ClientOptions> options(4);
  for (auto& entry : options) entry.event_loop = *coflow::CreateEventLoop();
  std::vector<std::unique_ptr<coflow::Client>> clients(std::stoi(argv[2]));
  for (size_t index = 0; index < clients.size(); ++index)
    clients[index] = coflow::Client::Connect(argv[1], options[index % options.size()]).value();
  for (int count = 0; count < 8; ++count) {
    for (const auto& client : clients) StartGather(client.get());
  }
  std::puts("started");
  std::fflush(stdout);
  pause();
}
"""


def check_promise(arguments, reply_size=1000):
    with Cluster(arguments.build_directory, 2) as cluster:
        os.chmod(cluster.directory, 0o755)
        command = [cluster.compile_program("job", JOB_SOURCE), cluster.get_socket_path(0)]
        cluster.start_daemons()
        cluster.start_server([0])
        client, request = cluster.connect(1), make_request(reply_size)
        command.append("8" if arguments.control else "1000")
        cluster.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        if not cluster.processes[-1].stdout.readline():
            raise SetupError("the job did not start")
        outcomes = run_gathers(client, [0], request, timeout=0.1, rate=100, duration=5)
    return outcomes["complete"] < 0.9 * outcomes.total(), f"gathers of host 1: {dict(outcomes)}"


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)
