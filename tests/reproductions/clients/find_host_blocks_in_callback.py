#!/usr/bin/python3
"""A17, C5, Q3: `ListHosts` (C: `coflow_find_host`) blocks in a callback instead of failing.

A blocking method in a callback must fail with kInvalidArgument. This one waits for the daemon, so a
job that uses it works until the daemon pauses; its gathers then end seconds after their deadlines,
without a notice. The control calls another blocking method, `ListCoflows`.
"""

import signal
import subprocess
import time

import support

SOURCE = r"""
#include <coflow/client.h>

#include <iostream>

using namespace coflow;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  auto client = Client::Connect(arguments[1]).value();
  const bool is_control = arguments[2][0] == '1';
  std::cout << "connected" << std::endl;
  std::cin.get();
  std::promise<Duration> elapsed;
  const Time start_time = Clock::now();
  client->GatherAsync({.service = "search", .timeout = 200ms, .shards = {{1}}}, nullptr,
                      [&](Result<GatherUpdate> update) {
                        if (!update || IsTerminal(update->status))
                          elapsed.set_value(Clock::now() - start_time);
                      });
  client->RunAt(start_time, [&] {
    is_control ? client->ListCoflows().has_value() : client->ListHosts().has_value();
  });
  std::cout << elapsed.get_future().get() / 1ms << std::endl;
  client.reset();
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.cc", SOURCE)
    command = [program, cluster.get_socket_path(0), int(is_control)]
    job = cluster.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    support.require(job.stdout.readline(), "the job did not connect")
    cluster.signal_host(0, signal.SIGSTOP)
    time.sleep(0.1)
    job.stdin.close()
    time.sleep(3)
    cluster.signal_host(0, signal.SIGCONT)
    milliseconds = int(job.stdout.readline())
    return [f"a gather of 200 ms ended after {milliseconds} ms"] if milliseconds > 2000 else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
