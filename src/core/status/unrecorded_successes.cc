#include "core/status/unrecorded_successes.h"

#include "core/status/lead_facts.h"
#include "core/status/timing.h"

namespace coflow {

void UnrecordedSuccesses::UpdateOwner(HostId lead, const FactTable& table) {
  if (services_.options.membership->Contains(lead)) {
    if (absent_leads_.erase(lead) == 0) return;
    absl::erase_if(entries_, [&](const Entry& entry) { return std::get<0>(entry) == lead; });
    return;
  }
  timer_.Set(services_.now);
  if (!absent_leads_.insert(lead).second) return;
  for (const auto& [id, entry] : table.GetFacts()) {
    if (id.kind != FactKind::kLead || id.index != 0) continue;
    const auto fact = ReadLeadFact(table, id.key);
    if (!fact || !fact->outcome.IsSuccess() || fact->is_acknowledged) continue;
    for (const ReceiverMove move : fact->moves) entries_.emplace(lead, move.from, id.key);
    for (const HostId receiver : ReadReceivers(table, id.key))
      entries_.emplace(lead, receiver, id.key);
  }
}

bool UnrecordedSuccesses::IsAwaited(HostId lead) const {
  return std::any_of(entries_.lower_bound({lead, 0, 0}),
                     entries_.upper_bound({lead, kUnknownHost, 0}), [&](const Entry& entry) {
                       return services_.options.membership->Contains(std::get<1>(entry));
                     });
}

void UnrecordedSuccesses::SendChecks() {
  auto next = entries_.lower_bound(cursor_);
  bool has_member = cursor_ != Entry{};
  for (size_t count = 0; count < kSliceSize / 4 && next != entries_.end(); ++count, ++next) {
    const auto [lead, receiver, key] = *next;
    if (!services_.options.membership->Contains(receiver)) continue;
    has_member = true;
    transmitter_.Post(receiver, OutcomeCheckFrame{lead, key}, kPacedDelay);
  }
  cursor_ = next == entries_.end() ? Entry{} : *next;
  if (has_member || next != entries_.end())
    timer_.Set(services_.now + services_.options.outcome_timeout / 2);
}

}  // namespace coflow
