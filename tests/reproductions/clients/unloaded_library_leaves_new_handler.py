#!/usr/bin/python3
"""C1: after `dlclose` of libcoflow, a failed `operator new` of the program raises SIGSEGV.

A C++ program loads the C API with `dlopen`, connects, closes its client and unloads the library. It
then requests more memory than exists, and catches `std::bad_alloc`. The control does not unload.
"""

import subprocess

from support import require, run_reproduction

PROGRAM_SOURCE = r"""
#include <coflow/coflow.h>
#include <dlfcn.h>
#include <unistd.h>
#include <new>

int main(int, char** argv) {
  void* library = dlopen(argv[1], RTLD_NOW);
  if (library == nullptr) return 2;
  auto connect = reinterpret_cast<decltype(&coflow_connect)>(dlsym(library, "coflow_connect"));
  auto close_client =
      reinterpret_cast<decltype(&coflow_close_client)>(dlsym(library, "coflow_close_client"));
  coflow_client* client = nullptr;
  if (connect(argv[2], &client) != COFLOW_OK) return 2;
  close_client(client);
  usleep(100'000);
  if (argv[3][0] == '1') dlclose(library);
  try {
    return operator new(size_t{1} << 60) != nullptr ? 2 : 3;
  } catch (const std::bad_alloc&) {
    return 0;
  }
}
"""


def run_scenario(cluster, is_control):
    program = cluster.directory / "program"
    command = ["c++", "-xc++", "-Iinclude", "-", "-o", program]
    subprocess.run(command, input=PROGRAM_SOURCE, text=True, check=True)
    library = cluster.build_directory / "lib/libcoflow.so.0"
    command = [program, library, cluster.get_socket_path(0), int(not is_control)]
    status = cluster.start_process(command).wait(30)
    require(status <= 0, f"the program could not run, and exited with {status}")
    return [f"the program was killed by signal {-status}"] if status else []


run_reproduction(run_scenario, __doc__, host_count=1)
