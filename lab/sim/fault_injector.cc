#include "sim/fault_injector.h"

#include <fmt/format.h>

namespace coflow {

SimulatedFaultInjector::SimulatedFaultInjector(SimulatedCluster& cluster, std::vector<Fault> faults,
                                               EventSink& sink, std::vector<SimulatedJob*> jobs)
    : cluster_(cluster), faults_(std::move(faults)), sink_(sink), jobs_(std::move(jobs)) {
  for (const Fault& fault : faults_) {
    const Time heal_time(fault.start + fault.duration);
    cluster.GetQueue().Schedule(Time(fault.start), [this, &fault] { SetFault(fault, true); });
    cluster.GetQueue().Schedule(heal_time, [this, &fault] { SetFault(fault, false); });
    last_heal_time_ = std::max(last_heal_time_, heal_time);
  }
}

void SimulatedFaultInjector::SetFault(const Fault& fault, bool is_active) {
  const Duration now = cluster_.GetTime().time_since_epoch();
  if (is_active == DisruptsAtBegin(fault.kind)) sink_.RecordFault(now, fault);
  if (!IsPartition(fault.kind)) {
    for (const HostId host : fault.hosts) SetHostFault(fault, host, is_active);
  } else if (!is_active) {
    cluster_.GetFabric().HealPartitions();
  } else if (fault.kind == FaultKind::kPartition) {
    cluster_.GetFabric().Partition(fault.hosts);
  } else {
    cluster_.GetFabric().Partition(fault.hosts, fault.kind == FaultKind::kPartitionOutbound
                                                    ? PartitionDirection::kOutbound
                                                    : PartitionDirection::kInbound);
  }
  if (!is_active) sink_.RecordHeal(now, fault);
}

void SimulatedFaultInjector::SetHostFault(const Fault& fault, HostId host_id, bool is_active) {
  SimulatedHost& host = cluster_.GetHost(host_id);
  MemoryFileSystem& file_system = host.GetFileSystem();
  const double intensity = is_active ? fault.intensity : 0;
  switch (fault.kind) {
    case FaultKind::kKill:
    case FaultKind::kEmptyDisk:
    case FaultKind::kPowerLoss:
      is_active ? KillDaemon(host_id) : StartDaemon(host_id);
      if (fault.kind == FaultKind::kEmptyDisk && is_active) host.WipeDisk();
      if (fault.kind == FaultKind::kPowerLoss) {
        if (is_active) host.LosePower();
        if (is_active || host.IsClientRunning()) NotifyJobs(host_id, is_active);
      }
      break;
    case FaultKind::kPause:
      is_active ? host.Pause() : host.Resume();
      break;
    case FaultKind::kOldDisk:
      if (is_active) {
        snapshots_[&fault] = file_system.TakeSnapshot();
      } else {
        KillDaemon(host_id);
        host.RestoreDisk(snapshots_.extract(&fault).mapped(), fault.restore_kind);
        StartDaemon(host_id);
      }
      break;
    case FaultKind::kLoss:
      SetImpairment(host_id, &Impairments::loss, intensity);
      break;
    case FaultKind::kDuplication:
      SetImpairment(host_id, &Impairments::duplication, intensity);
      break;
    case FaultKind::kReordering:
      SetImpairment(host_id, &Impairments::reordering, intensity);
      break;
    case FaultKind::kCorruption:
      SetImpairment(host_id, &Impairments::corruption, intensity);
      break;
    case FaultKind::kSlowDisk: {
      DiskOptions options = cluster_.GetOptions().disk;
      options.sync_latency += Duration(std::llround(intensity * 1e9));
      host.GetDisk().SetOptions(options);
      break;
    }
    case FaultKind::kFullDisk:
      file_system.SetCapacity(is_active ? 0 : MemoryFileSystem::kUnlimited);
      break;
    case FaultKind::kClientRestart:
      is_active ? host.StopClient() : host.StartClient();
      NotifyJobs(host_id, is_active);
      break;
    case FaultKind::kPartition:
    case FaultKind::kPartitionOutbound:
    case FaultKind::kPartitionInbound:
      break;
  }
}

void SimulatedFaultInjector::SetImpairment(HostId host, double Impairments::*probability,
                                           double value) {
  Impairments impairments = cluster_.GetFabric().GetImpairments(host);
  impairments.*probability = value;
  cluster_.GetFabric().SetImpairments(host, std::move(impairments));
}

void SimulatedFaultInjector::KillDaemon(HostId host) {
  cluster_.GetHost(host).Kill();
  sink_.RecordDaemonStop(cluster_.GetTime().time_since_epoch(), host);
}

void SimulatedFaultInjector::StartDaemon(HostId host) {
  if (const auto started = cluster_.GetHost(host).Start(); !started) {
    start_errors_.push_back(
        fmt::format("host {} did not start: {}", host, started.error().message));
  }
}

void SimulatedFaultInjector::NotifyJobs(HostId host, bool is_stopped) {
  for (SimulatedJob* job : jobs_) {
    is_stopped ? job->HandleClientStop(host) : job->HandleClientStart(host);
  }
}

}  // namespace coflow
