#pragma once

#include "core/gather/budgets.h"
#include "core/gather/replica_selector.h"
#include "core/port/ports.h"

namespace coflow {

// What the gathers of one lead learn together about the responses of other hosts.
struct ResponseModel {
  ResponseModel(Ports& ports, OutlierTable& outlier_table)
      : outliers(outlier_table),
        delays(ports.GetTransmitter().GetRtt()),
        prober(ports.GetServices(), ports.GetPeers(), outliers, delays),
        selector(ports.GetServices(), ports.GetPeers(), outliers, prober),
        hedge_budget(ports.GetServices().options.gather) {}

  OutlierTable& outliers;
  DelayModel delays;
  HostProber prober;
  ReplicaSelector selector;
  RetryBudget retry_budget;
  HedgeBudget hedge_budget;
};

}  // namespace coflow
