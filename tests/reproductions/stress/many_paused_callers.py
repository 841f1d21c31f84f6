#!/usr/bin/env python3
"""R2, R4: with 500 paused callers of one uid, a daemon stays within its quota and serves others.

Each process of uid 1001 starts a gather of 32 MB and stops itself. The replies have 100 KB, 1 MB or
8 MB. The daemon's RLIMIT_DATA is 1 GiB, and every setting is the default. Meanwhile root runs 50
gathers a second with replies of 200 KB. Afterwards a new job of uid 1001 must be served too.
--control does not pause the callers.
"""

import os
import resource
import subprocess

from support import Cluster, SetupError, make_request, read_memory_mib, run_gathers
from support import run_reproduction

CALLER_COUNT = 500
DATA_LIMIT_BYTES = 1 << 30
QUOTA_MIB = 256
OVERHEAD_MIB = 40  # For the allocator and the tables.
CALLER_SOURCE = r"""
#include <coflow/client.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>

bool RunGather(const char* socket_path, uint32_t reply_size, bool should_stop) {
  if (setuid(1001) != 0) return false;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto client = coflow::Client::Connect(socket_path).value();
  const uint32_t parameters[2] = {reply_size, 2000};
  coflow::GatherOptions options{.service = "search", .timeout = std::chrono::seconds(2)};
  options.service_owner_uid = 0;
  options.request = std::string(reinterpret_cast<const char*>(parameters), sizeof parameters);
  for (uint32_t shard = 0; shard < 32'000'000 / reply_size; ++shard)
    options.shards.push_back({coflow::HostId(1 + shard % 4)});
  if (!should_stop) return client->Gather(options, nullptr)->status == coflow::Status::kComplete;
  client->GatherAsync(options, nullptr, nullptr);
  raise(SIGSTOP);
  return false;
}

int main(int, char** argv) {
  const uint32_t reply_sizes[] = {100'000, 1'000'000, 8'000'000};
  for (int index = 0; index < std::stoi(argv[2]); ++index, usleep(40'000)) {
    if (fork() == 0) _exit(!RunGather(argv[1], reply_sizes[index % 3], argv[3][0] == '1'));
  }
  sleep(4);
  const pid_t last_caller = fork();
  if (last_caller == 0) _exit(!RunGather(argv[1], reply_sizes[1], false));
  int status = 0;
  waitpid(last_caller, &status, 0);
  std::puts(status == 0 ? "complete" : "missed");
  std::fflush(stdout);
  pause();
}
"""


def check_promise(arguments):
    with Cluster(arguments.build_directory, 5) as cluster:
        os.chmod(cluster.directory, 0o755)
        program = cluster.compile_program("callers", CALLER_SOURCE)
        cluster.start_daemons()
        cluster.start_server(range(1, 5))
        daemon, client = cluster.daemons[0], cluster.connect(0)
        resource.prlimit(daemon.pid, resource.RLIMIT_DATA, (DATA_LIMIT_BYTES, DATA_LIMIT_BYTES))
        request = make_request(200_000)
        if run_gathers(client, [1, 2, 3, 4], request, 1, rate=50, duration=1)["complete"] < 50:
            raise SetupError("gathers fail without any load")
        initial_mib = read_memory_mib(daemon, "VmRSS")
        command = [program, cluster.get_socket_path(0), str(CALLER_COUNT)]
        command.append("0" if arguments.control else "1")
        cluster.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        outcomes = run_gathers(client, [1, 2, 3, 4], request, 1, rate=50, duration=24)
        last_outcome = cluster.processes[-1].stdout.readline().strip()
        if daemon.poll() is not None:
            return True, f"the daemon exited with {daemon.returncode}"
        growth_mib = read_memory_mib(daemon, "VmHWM") - initial_mib
        is_served = outcomes["complete"] >= 0.99 * outcomes.total() and last_outcome == "complete"
        return growth_mib > QUOTA_MIB + OVERHEAD_MIB or not is_served, (
            f"the daemon grew by at most {growth_mib} MiB; root's gathers: {dict(outcomes)}; "
            f"the last gather of uid 1001: {last_outcome}"
        )


if __name__ == "__main__":
    run_reproduction(check_promise, __doc__)
