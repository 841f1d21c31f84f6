// The hosts of the slow-host matrix as processes of this machine, each with an embedded node.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "harness/slow_host_workload.h"

namespace coflow {

class ProcessFleet {
 public:
  // Starts the hosts and their load. The calling process must have no other thread.
  explicit ProcessFleet(const SlowHostLoad& load);
  ProcessFleet(const ProcessFleet&) = delete;
  ProcessFleet& operator=(const ProcessFleet&) = delete;
  ~ProcessFleet();

  // Requires a kind up to kFailing. Returns once every gather that counts has ended.
  SlowHostResult RunFault(const HostFault& fault);

 private:
  struct SharedState;
  class Host;

  void StartHost(HostId host);
  void StopHost(HostId host);
  void SetFault(const HostFault& fault, HostId host, bool is_active);

  const SlowHostLoad load_;
  const SlowHostWorkload workload_;
  std::filesystem::path directory_;
  std::filesystem::path cluster_file_;
  SharedState* shared_ = nullptr;
  std::vector<pid_t> process_ids_;
};

}  // namespace coflow
