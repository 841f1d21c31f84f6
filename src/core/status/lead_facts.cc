#include "core/status/lead_facts.h"

namespace coflow {
namespace {

constexpr uint32_t kFirstMoveFactIndex = 1 << 17;
constexpr size_t kMovesPerFact = 16;
constexpr uint64_t kMoveFactMask = (uint64_t{1} << kMovesPerFact) - 1;

template <typename T>
std::vector<T> CopyMovePart(const std::vector<T>& values, size_t first_index) {
  return {values.begin() + std::min(first_index, values.size()),
          values.begin() + std::min(first_index + kMovesPerFact, values.size())};
}

template <typename Value>
std::optional<Value> ReadLeadValue(const FactTable& table, CoflowKey key, uint32_t index) {
  const PayloadRef value = table.GetCurrentValue({key, FactKind::kLead, index}).value;
  return value ? DecodeValue<Value>(value->GetResidentBytes()) : std::nullopt;
}

}  // namespace

// The parts come first, and their lists only grow. So a replica with only some of these changes has
// at least the moves that its LeadFact depends on.
void WriteLeadFact(FactLog& facts, CoflowKey key, LeadFact fact) {
  const size_t move_count = std::max(fact.moves.size(), fact.outcome.moved_receivers.size());
  if (move_count > kMaxLegacyMoveCount || (move_count > 0 && Encode(fact).size() > kMaxFactBytes)) {
    FactId id{key, FactKind::kLead, kFirstMoveFactIndex};
    for (size_t index = 0; index < move_count; index += kMovesPerFact, ++id.index) {
      facts.WriteFact(id, MoveFact{CopyMovePart(fact.moves, index),
                                   (fact.recorded_move_mask >> index) & kMoveFactMask,
                                   CopyMovePart(fact.target_flow_counts, index),
                                   CopyMovePart(fact.outcome.moved_receivers, index)});
    }
    fact.moves.clear();
    fact.recorded_move_mask = 0;
    fact.target_flow_counts.clear();
    fact.outcome.moved_receivers.clear();
    fact.has_move_facts = true;
  }
  facts.WriteFact({key, FactKind::kLead, 0}, fact);
}

std::optional<LeadFact> ReadLeadFact(const FactTable& table, CoflowKey key) {
  std::optional<LeadFact> fact = ReadLeadValue<LeadFact>(table, key, 0);
  if (!fact || !std::exchange(fact->has_move_facts, false)) return fact;
  for (size_t index = 0; index < kMaxMoveCount; index += kMovesPerFact) {
    const auto part =
        ReadLeadValue<MoveFact>(table, key, kFirstMoveFactIndex + index / kMovesPerFact);
    if (!part) break;
    std::ranges::copy(part->moves, std::back_inserter(fact->moves));
    fact->recorded_move_mask |= part->recorded_move_mask << index;
    // These two belong to a final outcome, which may not have been stored.
    if (!fact->outcome.IsFinal(fact->spec)) continue;
    std::ranges::copy(part->target_flow_counts, std::back_inserter(fact->target_flow_counts));
    std::ranges::copy(part->moved_receivers, std::back_inserter(fact->outcome.moved_receivers));
  }
  return fact;
}

std::vector<HostId> ReadReceivers(const FactTable& table, CoflowKey key) {
  std::vector<HostId> receivers;
  for (uint32_t index = 1; const auto part = ReadLeadValue<std::vector<HostId>>(table, key, index);
       ++index) {
    std::ranges::copy(*part, std::back_inserter(receivers));
  }
  return receivers;
}

}  // namespace coflow
