#include "core/retention/conversion_record.h"

namespace coflow {

ConversionRecord::ConversionRecord(FactLog& facts) : facts_(facts) {
  while (const auto fact =
             facts.ReadFact<ConversionFact>({kConversionKey, FactKind::kReceiver, next_index_})) {
    keys_.insert(fact->keys.begin(), fact->keys.end());
    if (fact->last_sequence > 0) last_sequences_.insert(fact->last_sequence);
    ++next_index_;
  }
}

bool ConversionRecord::IsComplete() const {
  return HasAnyLog() || facts_.GetWitnessGroup().GetWitnessSet().GetHistory() != 0;
}

void ConversionRecord::AddLog(LogSequence last_sequence) {
  last_sequences_.insert(last_sequence);
  facts_.WriteFact({kConversionKey, FactKind::kReceiver, next_index_++},
                   ConversionFact{last_sequence, {}});
}

void ConversionRecord::AddKeys(std::span<const CoflowKey> keys) {
  constexpr size_t kMaxVarintBytes = 10;
  constexpr size_t kKeysPerFact = kMaxFactBytes / kMaxVarintBytes - 4;
  keys_.insert(keys.begin(), keys.end());
  while (!keys.empty()) {
    const auto part = keys.first(std::min(keys.size(), kKeysPerFact));
    keys = keys.subspan(part.size());
    facts_.WriteFact({kConversionKey, FactKind::kReceiver, next_index_++},
                     ConversionFact{0, {part.begin(), part.end()}});
  }
}

}  // namespace coflow
