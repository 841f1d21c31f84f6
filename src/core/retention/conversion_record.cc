#include "core/retention/conversion_record.h"

namespace coflow {

ConversionRecord::ConversionRecord(FactLog& facts) : facts_(facts) {
  while (const auto fact =
             facts.ReadFact<ConversionFact>({kConversionKey, FactKind::kReceiver, next_index_})) {
    keys_.insert(fact->keys.begin(), fact->keys.end());
    if (fact->log.last_sequence > 0) logs_.push_back(fact->log);
    ++next_index_;
  }
}

bool ConversionRecord::IsComplete() const {
  return !logs_.empty() || facts_.GetWitnessGroup().GetWitnessSet().GetHistory() != 0;
}

// The log comes last, because it makes the log's other coflows look released.
void ConversionRecord::AddKeys(std::span<const CoflowKey> keys, const ConvertedLog& log) {
  constexpr size_t kMaxVarintBytes = 10;
  constexpr size_t kKeysPerFact = kMaxFactBytes / kMaxVarintBytes - 4;
  keys_.insert(keys.begin(), keys.end());
  if (log.last_sequence > 0) logs_.push_back(log);
  do {
    const auto part = keys.first(std::min(keys.size(), kKeysPerFact));
    keys = keys.subspan(part.size());
    facts_.WriteFact(
        {kConversionKey, FactKind::kReceiver, next_index_++},
        ConversionFact{keys.empty() ? log : ConvertedLog{}, {part.begin(), part.end()}});
  } while (!keys.empty());
}

}  // namespace coflow
