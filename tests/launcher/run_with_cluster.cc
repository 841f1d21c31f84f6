// Runs a program with the socket paths of a new local cluster as its arguments.
//
// Usage: run_with_cluster HOST_COUNT PROGRAM
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>

#include "cluster/local_cluster.h"

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: run_with_cluster HOST_COUNT PROGRAM\n";
    return 2;
  }
  const auto cluster =
      coflow::LocalCluster::Start({.host_count = static_cast<uint32_t>(std::atoi(argv[1]))});
  if (!cluster) {
    std::cerr << "error: " << cluster.error().message << '\n';
    return 1;
  }
  std::vector<std::string> socket_paths;
  for (const coflow::HostId host : (*cluster)->GetHosts()) {
    socket_paths.push_back((*cluster)->GetSocketPath(host));
  }
  std::vector<char*> arguments{argv[2]};
  for (std::string& path : socket_paths) arguments.push_back(path.data());
  arguments.push_back(nullptr);

  pid_t process_id = 0;
  int wait_status = 0;
  if (posix_spawn(&process_id, argv[2], nullptr, nullptr, arguments.data(), environ) != 0 ||
      waitpid(process_id, &wait_status, 0) != process_id || wait_status != 0) {
    std::cerr << "error: " << argv[2] << " failed, with wait status " << wait_status << '\n';
    return 1;
  }
}
