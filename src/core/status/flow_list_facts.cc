#include "core/status/flow_list_facts.h"

namespace coflow {

void FlowListWriter::WriteSlice(FactLog& facts) {
  constexpr size_t kPartsPerSlice = 64;
  constexpr size_t kMaxEncodedFlowBytes = 16;
  constexpr size_t kMaxEncodedCountBytes = 2;
  const CoflowKey list_key = GetFlowListKey(key_);
  facts.ClaimFacts(list_key, FactKind::kLead);
  for (size_t count = 0; count < kPartsPerSlice && !IsDone(); ++count) {
    std::vector<ExpectedFlow> part;
    std::vector<std::byte> bytes;
    while (!IsDone() &&
           kMaxEncodedCountBytes + bytes.size() + kMaxEncodedFlowBytes <= kMaxFactBytes) {
      Encoder encoder(bytes);
      encoder(part.emplace_back(flows_[next_index_++]));
    }
    facts.WriteFact({list_key, FactKind::kLead, ++part_count_}, part);
  }
}

std::optional<std::vector<ExpectedFlow>> ReadFlowList(const FactLog& facts, CoflowKey key,
                                                      size_t flow_count) {
  std::vector<ExpectedFlow> flows;
  for (FactId id{GetFlowListKey(key), FactKind::kLead, 1}; flows.size() < flow_count; ++id.index) {
    const auto part = facts.ReadFact<std::vector<ExpectedFlow>>(id);
    if (!part) return std::nullopt;
    flows.insert(flows.end(), part->begin(), part->end());
  }
  return flows.size() == flow_count ? std::optional(std::move(flows)) : std::nullopt;
}

void EraseFlowList(FactLog& facts, CoflowKey key) {
  facts.ClaimFacts(GetFlowListKey(key), FactKind::kLead);
  facts.EraseFacts(GetFlowListKey(key), FactKind::kLead);
}

}  // namespace coflow
