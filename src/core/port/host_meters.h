#pragma once

#include "core/port/congestion_control.h"
#include "core/port/cpu_meter.h"
#include "core/port/fabric_estimator.h"
#include "core/port/query_monitor.h"

namespace coflow {

// The measurements that both ports of a host use.
struct HostMeters {
  HostMeters(NodeServices& services, Transmitter& transmitter, const Peers& peers)
      : cpu(services), fabric(services, transmitter, peers, cpu), queries(services) {}

  CpuMeter cpu;
  FabricEstimator fabric;
  QueryMonitor queries;
  CongestionTable congestion;
};

}  // namespace coflow
