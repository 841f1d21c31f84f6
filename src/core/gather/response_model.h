#pragma once

#include "core/gather/budgets.h"
#include "core/gather/check_pacer.h"
#include "core/gather/shard_resolver.h"
#include "core/port/ports.h"

namespace coflow {

// What the gathers of one lead learn together about the responses of other hosts.
struct ResponseModel {
  ResponseModel(Ports& ports, OutlierTable& outlier_table, Directory& directory)
      : outliers(outlier_table),
        delays(ports.GetTransmitter().GetRtt()),
        prober(ports.GetServices(), ports.GetPeers(), outliers, delays),
        selector(ports.GetServices(), ports.GetPeers(), outliers, prober),
        resolver(ports.GetServices(), directory, selector) {}

  OutlierTable& outliers;
  DelayModel delays;
  HostProber prober;
  ReplicaSelector selector;
  ShardResolver resolver;
  RetryBudget retry_budget;
  CheckPacer check_pacer;
};

}  // namespace coflow
