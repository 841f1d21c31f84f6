#pragma once

#include "core/port/base_rtt_meter.h"
#include "core/port/congestion_control.h"
#include "core/port/cpu_meter.h"
#include "core/port/query_monitor.h"

namespace coflow {

// The measurements that both ports of a host use.
struct HostMeters {
  HostMeters(NodeServices& services, Transmitter& transmitter)
      : cpu(services), base_rtt(services, transmitter), queries(services) {}

  CpuMeter cpu;
  BaseRttMeter base_rtt;
  QueryMonitor queries;
  CongestionTable congestion;
};

}  // namespace coflow
