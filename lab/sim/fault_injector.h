// Carries out a fault schedule on a simulated cluster.
#pragma once

#include <map>

#include "harness/history.h"
#include "sim/cluster.h"

namespace coflow {

// A job that is told when its process on a host dies, and when it runs again.
class SimulatedJob {
 public:
  virtual void HandleClientStop(HostId host) = 0;
  virtual void HandleClientStart(HostId host) = 0;

 protected:
  ~SimulatedJob() = default;
};

class SimulatedFaultInjector {
 public:
  // Schedules `faults`. The references and `jobs` must outlive the injector's events.
  SimulatedFaultInjector(SimulatedCluster& cluster, std::vector<Fault> faults, EventSink& sink,
                         std::vector<SimulatedJob*> jobs);
  SimulatedFaultInjector(const SimulatedFaultInjector&) = delete;
  SimulatedFaultInjector& operator=(const SimulatedFaultInjector&) = delete;

  [[nodiscard]] Time GetLastHealTime() const { return last_heal_time_; }
  // Daemons that did not start again.
  [[nodiscard]] const std::vector<std::string>& GetStartErrors() const { return start_errors_; }

 private:
  void SetFault(const Fault& fault, bool is_active);
  void SetHostFault(const Fault& fault, HostId host_id, bool is_active);
  void SetImpairment(HostId host, double Impairments::*probability, double value);
  void KillDaemon(HostId host);
  void StartDaemon(HostId host);
  void NotifyJobs(HostId host, bool is_stopped);

  SimulatedCluster& cluster_;
  std::vector<Fault> faults_;
  EventSink& sink_;
  std::vector<SimulatedJob*> jobs_;
  Time last_heal_time_;
  std::map<const Fault*, MemoryFileSystem::Snapshot> snapshots_;
  std::vector<std::string> start_errors_;
};

}  // namespace coflow
