#!/usr/bin/python3
"""A Read needs one mapping for each flow above 1 MiB, so it cannot exceed vm.max_map_count.

A host receives 66,000 flows of 1 MiB plus one byte (69 GB), and the job reads them with
use_readers. The flows are zeros, and the script punches holes into the received files, which keeps
their contents and saves the space. The control has 2,000 flows. It runs for about 2 minutes.
"""

import ctypes
import os
import subprocess
import time

from support import Cluster, SetupError, run_command, run_reproduction

FLOW_BYTES = (1 << 20) + 1
FLOW_COUNT = 66_000
PUNCH_HOLE_AND_KEEP_SIZE = 3

# Sends argv[4] flows with the bytes of file argv[3] from the host of argv[1] to that of argv[2].
JOB_SOURCE = r"""
#include <coflow/client.h>
#include <iostream>

int main(int, char** argv) {
  const auto sender = *coflow::Client::Connect(argv[1]), receiver = *coflow::Client::Connect(argv[2]);
  coflow::CoflowOptions options{.id = 1, .timeout = std::chrono::minutes(10), .recomputable = true};
  for (coflow::FlowId id = 0; id < std::stoul(argv[4]); ++id) options.flows.push_back({id, receiver->GetHostId()});
  const auto spec = sender->CreateSpec(options);
  if (!spec || !sender->Open(*spec, options.flows)) return 2;
  const auto source = *coflow::FlowSource::OpenFile(argv[3]);
  std::vector<std::future<coflow::Result<>>> sends;
  for (const auto& flow : options.flows) sends.push_back(sender->Send(*spec, flow.id, source, flow.receiver));
  for (auto& send : sends) {
    if (!send.get()) return 2;
  }
  std::cout << "the coflow is complete" << std::endl;
  const auto result = receiver->Read(*spec, {}, {.use_readers = true});
  if (!result) std::cout << coflow::GetName(result.error().code) << ": " << result.error().message << std::endl;
  return result && result->readers.size() == options.flows.size() ? 0 : 1;
}
"""


def punch_finished_blobs(directory, punched_names):
    fallocate = ctypes.CDLL(None).fallocate
    for name in set(os.listdir(directory)) - punched_names:
        path = f"{directory}/{name}"
        if name.startswith("blob-") and os.path.getsize(path) == FLOW_BYTES:
            with open(path, "r+b") as blob_file:
                offset, size = ctypes.c_long(0), ctypes.c_long(2 * FLOW_BYTES)
                fallocate(blob_file.fileno(), PUNCH_HOLE_AND_KEEP_SIZE, offset, size)
            punched_names.add(name)


def check_promise(arguments):
    with open("/proc/sys/vm/max_map_count") as limit_file:
        if (limit := int(limit_file.read())) >= FLOW_COUNT:
            raise SetupError(f"vm.max_map_count is {limit}, not the kernel's default of 65530")
    with Cluster(arguments.build_directory, 2, has_tmpfs=False) as cluster:
        image_path, source_path = f"{cluster.directory}/disk.image", f"{cluster.directory}/source"
        run_command(f"truncate -s 4G {image_path}")
        run_command(f"mkfs.ext4 -q -N 100000 {image_path}")
        run_command(f"mount -o loop {image_path} {cluster.data_directory}")
        run_command(f"truncate -s {FLOW_BYTES} {source_path}")
        cluster.start_daemons()
        flow_count = 2000 if arguments.control else FLOW_COUNT
        command = [
            cluster.compile_program("job", JOB_SOURCE),
            *map(cluster.get_socket_path, (0, 1)),
        ]
        job = subprocess.Popen([*command, source_path, str(flow_count)])
        cluster.processes.append(job)
        deadline = time.monotonic() + 900
        punched_names = set()
        while job.poll() is None and time.monotonic() < deadline:
            punch_finished_blobs(f"{cluster.data_directory}/1", punched_names)
            time.sleep(0.1)
        if job.returncode in (None, 2):
            raise SetupError("the coflow did not complete")
        return (
            job.returncode != 0,
            f"the job that read {flow_count} flows ended with {job.returncode}",
        )


run_reproduction(check_promise, __doc__)
