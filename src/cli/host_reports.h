// Reports and actions of several daemons. The local daemon relays them to the other hosts.
#pragma once

#include "client/admin_client.h"
#include "doctor/checks.h"

namespace coflow {

ProbeFunction MakeProbeFunction(AdminClient& admin);

// The hosts that the local daemon has loaded.
Result<std::vector<LabelledHost>> ListLabelledHosts(AdminClient& admin);

class HostReporter {
 public:
  // `admin` must outlive this object. A remote host is silent after `timeout`.
  HostReporter(AdminClient& admin, HostId local_host, Duration timeout)
      : admin_(admin), local_host_(local_host), client_(MakeProbeFunction(admin), timeout) {}

  // Has `hosts` take `action`. The result omits those that are silent, or that run release 0.6.0.
  Result<HostReports> CollectReports(std::vector<HostId> hosts, HostAction action);
  // Reports whose repair gauges count every loss before the call.
  Result<HostReports> CollectConfirmedReports(const std::vector<HostId>& hosts);

 private:
  Result<HostReport> GetLocalReport(HostAction action);

  AdminClient& admin_;
  HostId local_host_;
  ProbeClient client_;
};

}  // namespace coflow
