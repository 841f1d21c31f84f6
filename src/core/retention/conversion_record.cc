#include "core/retention/conversion_record.h"

#include "wire/facts.h"

namespace coflow {

ConversionRecord::ConversionRecord(FactLog& facts) : facts_(facts) {
  while (const auto fact =
             facts.ReadFact<ConversionFact>({kConversionKey, FactKind::kReceiver, next_index_})) {
    keys_.insert(fact->keys.begin(), fact->keys.end());
    log_sequence_ = std::max(log_sequence_, fact->log_sequence);
    ++next_index_;
  }
}

bool ConversionRecord::IsComplete() const {
  const WitnessSet& set = facts_.GetWitnessGroup().GetWitnessSet();
  return log_sequence_ > 0 || (set.GetHistory() != 0 && !HasMergedOrIsMerging(set, 0));
}

// The sequence comes last, because it makes the log's other coflows look released.
void ConversionRecord::AddKeys(std::span<const CoflowKey> keys, LogSequence log_sequence) {
  constexpr size_t kMaxVarintBytes = 10;
  constexpr size_t kKeysPerFact = kMaxFactBytes / kMaxVarintBytes - 2;
  keys_.insert(keys.begin(), keys.end());
  log_sequence_ = std::max(log_sequence_, log_sequence);
  do {
    const auto part = keys.first(std::min(keys.size(), kKeysPerFact));
    keys = keys.subspan(part.size());
    facts_.WriteFact({kConversionKey, FactKind::kReceiver, next_index_++},
                     ConversionFact{keys.empty() ? log_sequence : 0, {part.begin(), part.end()}});
  } while (!keys.empty());
}

}  // namespace coflow
