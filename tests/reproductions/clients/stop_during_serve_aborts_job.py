#!/usr/bin/python3
"""A17, A19: `Serve` must return a result if its service is stopped before it is registered.

While the daemon restarts, one thread waits in `Serve`, and another calls `StopServing` and then
registers a new handler. A second job destroys its client during `ServeAsync`. In the control, the
daemon stays up, so each registration has ended before.
"""

import signal
import subprocess
import time

import support

SOURCE = r"""
#include <coflow/client.h>

#include <atomic>
#include <iostream>
#include <thread>

int main(int, char** argv) {
  auto client = coflow::Client::Connect(argv[1]).value();
  const auto handler = [](coflow::Request request) { request.Reply(""); };
  std::cout << "connected" << std::endl;
  std::cin.get();
  if (std::string_view(argv[2]) == "~Client") {
    std::atomic<bool> has_result = false;
    client->ServeAsync("search", handler, {}, [&](coflow::Result<>) { has_result = true; });
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    client.reset();
    if (!has_result) std::cout << "the callback of ServeAsync never ran" << std::endl;
    return has_result ? 0 : 1;
  }
  std::thread thread([&] { (void)client->Serve("search", handler); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  client->StopServing("search");
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  (void)client->Serve("search", handler);
  thread.join();
}
"""


def run_scenario(cluster, is_control):
    program = cluster.compile_program("job.cc", SOURCE)
    violations = []
    for method in "StopServing", "~Client":
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        command = [program, cluster.get_socket_path(0), method]
        job = cluster.start_process(command, text=True, **pipes)
        support.require(job.stdout.readline() == "connected\n", "the job did not connect")
        if not is_control:
            cluster.stop_host(0, signal.SIGTERM)
        print(file=job.stdin, flush=True)
        time.sleep(1)
        if not is_control:
            cluster.start_host(0)
        result = support.finish_process(job)
        if result.returncode != 0:
            violations.append(f"{method}: {support.describe_result(result)}")
    return violations


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
