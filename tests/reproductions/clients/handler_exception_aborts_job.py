#!/usr/bin/python3
"""client.h#Serve: "An exception from the handler fails the request", so the job must survive it.

A C++ handler throws a `coflow::Error`, which is no `std::exception`. The control throws a
`std::runtime_error`.
"""

import subprocess

import support

SERVER_SOURCE = r"""
#include <coflow/client.h>
#include <unistd.h>

#include <cstdio>
#include <stdexcept>

int main(int, char** arguments) {
  const auto client = coflow::Client::Connect(arguments[1]).value();
  const auto handle_request = [](const coflow::Request& request) {
    if (request.GetPayload().GetText() == "standard") throw std::runtime_error("no such key");
    throw coflow::Error{coflow::ErrorCode::kNotFound, "no such key"};
  };
  if (!client->Serve("search", handle_request)) return 2;
  std::puts("serving");
  std::fflush(stdout);
  pause();
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("server.cc", SERVER_SOURCE)
    servers = [
        cluster.start_process([program, cluster.get_socket_path(host)], stdout=subprocess.PIPE)
        for host in (1, 2)
    ]
    for server in servers:
        support.require(server.stdout.readline(), "a server did not start")
    request = "standard" if is_control else "other"
    result = cluster.run_cli(0, "gather", "search", "host1,host2", "--request", request)
    print(support.describe_result(result))
    support.wait_until(lambda: all(server.poll() is not None for server in servers), 2)
    return [
        f"replica {index} ended with status {server.returncode}"
        for index, server in enumerate(servers)
        if server.poll() is not None
    ]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
