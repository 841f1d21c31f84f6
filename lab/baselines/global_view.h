// The work that remains of every live coflow at every port, at no cost in messages. Sizes come
// from the trace, so they are known from a coflow's start; progress comes from the ports' plans.
#pragma once

#include <map>

#include "baselines/baselines.h"

namespace coflow {

using PortIndex = uint32_t;

constexpr PortIndex GetPortIndex(HostId host, PortSide side) {
  return 2U * host + (side == PortSide::kIngress ? 1 : 0);
}
constexpr HostId GetPortHost(PortIndex port) { return port / 2; }
constexpr bool IsIngress(PortIndex port) { return port % 2 == 1; }

struct PortLoad {
  PortIndex port = 0;
  Duration total_work{};
  Duration reported_work{};
  Time ready_time;  // When the port's last flow has its bytes.
  bool is_reported = false;
};

struct GlobalCoflow {
  CoflowIndex index = 0;
  uint32_t weight = 1;
  Time arrival_time;  // In global time, as is the deadline.
  Time deadline;
  std::vector<PortLoad> loads;  // Sorted by port.
  // The policy's decision for every port.
  ServiceClass service_class = ServiceClass::kDeadline;
  int64_t order = 0;
};

class GlobalView {
 public:
  // A port with work must plan this often: it is how decisions reach it, and a silent port is idle.
  static constexpr Duration kPlanInterval = std::chrono::microseconds(500);

  explicit GlobalView(const BaselineContext& context);

  // Records one port's jobs, and forgets expired coflows. Returns the coflows that are new.
  std::vector<GlobalCoflow*> RecordPort(HostId host, PortSide side, Time local_time,
                                        std::span<const PortJob> jobs);
  // Copies each coflow's decision to its job; expired coflows get leftover bandwidth.
  PortPlan ApplyDecisions(Time local_time, std::span<PortJob> jobs);

  // The global time of the last RecordPort.
  [[nodiscard]] Time GetTime() const { return now_; }
  [[nodiscard]] size_t GetPortCount() const { return ports_.size(); }
  std::map<CoflowIndex, GlobalCoflow>& GetCoflows() { return coflows_; }
  // Null after the coflow's deadline.
  GlobalCoflow* FindCoflow(const PortJob& job);
  // Requires that the coflow uses `port`.
  static PortLoad& GetLoad(GlobalCoflow& coflow, PortIndex port);
  [[nodiscard]] Duration GetRemainingWork(const PortLoad& load) const;

 private:
  struct PortState {
    Time plan_time;
    std::vector<CoflowIndex> coflows;  // As of plan_time.
  };

  GlobalCoflow& AddCoflow(CoflowIndex index, Time deadline);

  BaselineContext context_;
  Time now_;
  std::vector<PortState> ports_;
  std::vector<bool> is_added_;
  std::map<CoflowIndex, GlobalCoflow> coflows_;
};

}  // namespace coflow
