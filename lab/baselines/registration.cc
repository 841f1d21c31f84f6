// Makes the baselines selectable with `coflow sim --policy`.
#include "baselines/baselines.h"
#include "sim/policies.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

BaselineContext AdaptContext(const PolicyContext& context) {
  SimulatedCluster& cluster = context.cluster;
  return {
      .trace = context.trace,
      .link_mbps = cluster.GetOptions().fabric.link_mbps,
      .convert_to_global_time =
          [&cluster](HostId host, Time time) {
            return cluster.GetHost(host).ConvertToSimulatedTime(time);
          },
      .charge_control_datagram =
          [&cluster](HostId source, HostId destination, size_t size) {
            cluster.GetFabric().ChargeControlDatagram(source, destination, size);
          },
  };
}

const PolicyRegistrar kRegistrars[] = {
    {"fair", [](const auto&) { return CreatePerFlowPolicy(FlowOrder::kRoundRobin); }},
    {"srpt", [](const auto&) { return CreatePerFlowPolicy(FlowOrder::kShortestFirst); }},
    {"edf-drop", [](const auto&) { return CreateEdfDropPolicy(); }},
    {"d2cas", [](const auto& context) { return CreateD2casPolicy(AdaptContext(context), 0ms); }},
    {"d2cas-periodic",
     [](const auto& context) { return CreateD2casPolicy(AdaptContext(context), 10ms); }},
    {"varys", [](const auto& context) { return CreateVarysPolicy(AdaptContext(context)); }},
    {"dcoflow", [](const auto& context) { return CreateDcoflowPolicy(AdaptContext(context)); }},
};

}  // namespace
}  // namespace coflow
