#include "core/retention/directory_owner_check.h"

#include <fmt/format.h>

namespace coflow {

bool DirectoryOwnerCheck::HasPeers() const {
  const auto is_listed = [](double link_mbps) { return link_mbps > 0; };
  return std::ranges::count_if(services_.options.membership->link_mbps, is_listed) > 1;
}

void DirectoryOwnerCheck::VisitHoldings(const std::function<void(Holding&)>& visit) {
  for (const auto& [key, digest] : digests_) {
    if (Holding* holding = inventory_.FindHolding(key)) visit(*holding);
  }
}

void DirectoryOwnerCheck::StartTimeout() {
  if (timer_.IsSet()) return;
  const Time expiry = services_.now + 2 * services_.options.outcome_timeout;
  // After the loss of the disk, only the facts show which coflows were converted.
  for (const CoflowKey key : inventory_.GetQuarantinedKeys()) {
    Holding& holding = *inventory_.FindHolding(key);
    if (holding.quarantine != Quarantine::kUnconfirmedDirectory) continue;
    digests_[key] = holding.digest;
    has_unconfirmed_holdings_ = true;
    inventory_.DeferRetention(holding, expiry);
  }
  if (has_unconfirmed_holdings_) timer_.Set(expiry);
}

void DirectoryOwnerCheck::HandleTimeout() {
  VisitHoldings([&](const Holding& holding) { inventory_.NoteChange(holding.key); });
}

void DirectoryOwnerCheck::HandleReport(HostId holder, const LegacyCopiesFrame& frame) {
  const Holding* reported = inventory_.FindHolding(ComputeKey(frame.spec));
  if (!inventory_.IsRecovered() || reported == nullptr || !reported->was_sealed) return;
  // After a MoveReceiver, the holding rightly has the flows of another receiver.
  const auto legacy = digests_.find(reported->key);
  if (legacy == digests_.end() || legacy->second != reported->digest) return;
  const bool has_flow = std::ranges::any_of(frame.attempts, [&](const Attempt& attempt) {
    return reported->manifest->FindFlow(attempt.flow_id) != nullptr;
  });
  const bool has_other_digest =
      reported->outcome.IsSuccess() && frame.digest.value_or(reported->digest) != reported->digest;
  if (!(frame.other_receiver ? has_flow : has_other_digest)) {
    if (!has_flow || !std::exchange(has_unconfirmed_holdings_, false)) return;
    VisitHoldings([&](Holding& holding) {
      if (holding.quarantine == Quarantine::kUnconfirmedDirectory)
        inventory_.SetQuarantine(holding, Quarantine::kNone);
    });
    return;
  }
  services_.environment.LogWarning(fmt::format(
      "the data directory belonged to another host before the upgrade: according to host {}, "
      "its flows of coflow {} were not sent to host {}",
      holder, frame.spec.id, services_.options.host));
  VisitHoldings([&](Holding& holding) {
    // An unsealed holding takes only the flows that the lead lists for this host.
    if (holding.state >= HoldingState::kSealed)
      inventory_.SetQuarantine(holding, Quarantine::kOtherReceiver);
  });
  digests_.clear();
}

}  // namespace coflow
