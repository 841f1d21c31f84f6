// The flow list of a running bulk coflow as facts, so that it survives the loss of the lead's disk.
// They have a key of their own, so that one change erases them and keeps the coflow's status.
#pragma once

#include "core/replication/fact_log.h"

namespace coflow {

// Maps the key of a coflow to that of its list, and back.
constexpr CoflowKey GetFlowListKey(CoflowKey key) { return ~key; }

class FlowListWriter {
 public:
  FlowListWriter(CoflowKey key, std::vector<ExpectedFlow> flows)
      : key_(key), flows_(std::move(flows)) {}

  // Writes as many facts as one commit can take without delaying other coflows.
  void WriteSlice(FactLog& facts);
  [[nodiscard]] bool IsDone() const { return next_index_ == flows_.size(); }

 private:
  CoflowKey key_;
  std::vector<ExpectedFlow> flows_;
  size_t next_index_ = 0;
  uint32_t part_count_ = 0;
};

// Absent unless the facts list exactly `flow_count` flows.
std::optional<std::vector<ExpectedFlow>> ReadFlowList(const FactLog& facts, CoflowKey key,
                                                      size_t flow_count);
void EraseFlowList(FactLog& facts, CoflowKey key);

}  // namespace coflow
