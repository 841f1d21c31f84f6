#include "core/retention/outcome_search.h"

namespace coflow {
namespace {

constexpr int kRoundCount = 4;  // They take outcome_timeout.
constexpr size_t kMaxBackgroundSearchCount = 64;

}  // namespace

OutcomeSearch::OutcomeSearch(NodeServices& services, Transmitter& transmitter, FactLog& facts,
                             Follower& follower, Inventory& inventory)
    : services_(services),
      transmitter_(transmitter),
      facts_(facts),
      follower_(follower),
      inventory_(inventory),
      round_timer_(services.timers, [this] { AdvanceSearches(); }),
      retry_timer_(services.timers, [this] {
        for (const CoflowKey key : std::exchange(retry_keys_, {})) queued_keys_.push_back(key);
        StartQueuedSearches();
      }) {}

bool OutcomeSearch::IsEligible(const Holding* holding) const {
  return holding != nullptr && holding->state == HoldingState::kSealed &&
         !holding->spec.recomputable && holding->spec.lead != services_.options.host;
}

void OutcomeSearch::HandleChange(CoflowKey key) {
  const Holding* holding = inventory_.FindHolding(key);
  const CoflowView* view = follower_.FindView(key);
  if (!IsEligible(holding) ||
      !(holding->outcome.is_unknown || (view != nullptr && view->GetOutcome().is_unknown))) {
    was_lead_removed_.erase(key);
    retry_keys_.erase(key);
    return;
  }
  const bool is_removed = services_.options.membership->IsRemoved(holding->spec.lead);
  const auto [entry, is_new] = was_lead_removed_.try_emplace(key, is_removed);
  if (std::exchange(entry->second, is_removed) == is_removed && !is_new) return;
  queued_keys_.push_back(key);
  StartQueuedSearches();
}

void OutcomeSearch::StartQueuedSearches() {
  for (; !queued_keys_.empty() && searches_.size() < kMaxBackgroundSearchCount;
       queued_keys_.pop_front()) {
    if (const Holding* holding = inventory_.FindHolding(queued_keys_.front()))
      StartSearch(*holding);
  }
}

void OutcomeSearch::StartSearch(const Holding& holding) {
  if (!IsEligible(&holding)) return;
  const auto [entry, is_new] = searches_.try_emplace(holding.key, Search{holding.spec.lead});
  if (!is_new) return;
  SendQueries(holding.key, entry->second);
  round_timer_.SetIfEarlier(services_.now + services_.options.outcome_timeout / kRoundCount);
}

// The first candidates may have no store, so each round without a set asks four times as many.
void OutcomeSearch::SendQueries(CoflowKey key, const Search& search) {
  absl::btree_set<HostId> hosts = search.participants;
  if (search.witnesses.version == FactVersion{}) {
    const size_t host_count = (kWitnessCount + kSpareCount) << (2 * search.round_count);
    for (const HostId host : ListLikelyVoters(services_.options, search.lead, host_count,
                                              [](HostId /*host*/) { return true; }))
      hosts.insert(host);
  }
  for (const Voters& voters :
       {search.witnesses.current, search.witnesses.next.value_or(Voters{})}) {
    for (const HostId host : ListVoters(voters)) hosts.insert(host);
  }
  for (const HostId host : hosts) {
    if (!search.responses.contains(host))
      transmitter_.Post(host, LeadFactQueryFrame{search.lead, key});
  }
}

void OutcomeSearch::QueryParticipants(CoflowKey key, Search& search,
                                      std::vector<HostId> receivers) {
  std::vector<HostId> hosts = std::move(receivers);
  if (const Holding* holding = inventory_.FindHolding(key)) {
    const std::vector<ManifestFlow>& flows = holding->manifest->GetFlows();
    const size_t count = std::min(flows.size(), LeadFactFrame::kMaxReceiverCount);
    for (size_t index = 0; index < count; ++index)
      hosts.push_back(flows[index * flows.size() / count].holder);
  }
  for (const HostId host : hosts) {
    if (host != search.lead && services_.options.membership->Contains(host) &&
        !IsVoter(search.witnesses, host) && search.participants.insert(host).second) {
      transmitter_.Post(host, LeadFactQueryFrame{search.lead, key});
    }
  }
}

void OutcomeSearch::AdvanceSearches() {
  for (auto next = searches_.begin(); next != searches_.end();) {
    auto& [key, search] = *next++;
    const NodeOptions& options = services_.options;
    const bool awaits_deputy = AwaitsDeputy(search);
    if (++search.round_count * options.outcome_timeout / kRoundCount <
        (awaits_deputy ? options.host_loss_timeout : options.outcome_timeout)) {
      if (awaits_deputy) {
        absl::erase_if(search.responses,
                       [](const auto& entry) { return !entry.second.outcome.IsSuccess(); });
      }
      SendQueries(key, search);
      continue;
    }
    retry_keys_.insert(key);
    retry_timer_.SetIfEarlier(services_.now + services_.options.host_loss_timeout);
    FinishSearch(key);
  }
  if (!searches_.empty())
    round_timer_.Set(services_.now + services_.options.outcome_timeout / kRoundCount);
  StartQueuedSearches();
}

void OutcomeSearch::FinishSearch(CoflowKey key) {
  inventory_.NoteChange(key);
  searches_.erase(key);
}

const LeadFactFrame* OutcomeSearch::FindSuccess(const Search& search) {
  if (search.responses.empty()) return nullptr;
  const LeadFactFrame* newest = &search.responses.begin()->second;
  for (const auto& [host, response] : search.responses) {
    if (response.version > newest->version) newest = &response;
  }
  const bool is_erased =
      newest->version <= search.witnesses.erased_version ||
      std::ranges::any_of(search.responses, [&](const auto& entry) {
        return entry.second.version < newest->version && entry.second.watermark >= newest->version;
      });
  return newest->outcome.IsSuccess() && !is_erased ? newest : nullptr;
}

bool OutcomeSearch::AwaitsDeputy(const Search& search) {
  const std::vector<HostId>& witnesses = search.witnesses.current.witnesses;
  return FindSuccess(search) != nullptr && witnesses.size() > 1 &&
         HasQuorum(Quorum::kWrite, witnesses, [&](HostId host) {
           const auto found = search.responses.find(host);
           return found != search.responses.end() && found->second.outcome.IsSuccess() &&
                  found->second.is_from_lead;
         });
}

bool OutcomeSearch::IsSuccessFinal(const Search& search, const Voters& voters) const {
  const Membership& membership = *services_.options.membership;
  const auto has_quorum = [&](Quorum quorum, std::span<const HostId> hosts, auto predicate) {
    return HasQuorum(quorum, hosts, [&](HostId host) {
      const auto found = search.responses.find(host);
      return found != search.responses.end() && predicate(found->second);
    });
  };
  // A read quorum of the voters would know a newer set.
  if (!has_quorum(Quorum::kRead, ListVoters(voters), [](const auto& /*response*/) { return true; }))
    return false;
  // These have every committed version.
  const bool has_read_quorum =
      has_quorum(Quorum::kRead, voters.witnesses,
                 [](const LeadFactFrame& response) { return response.watermark != FactVersion{}; });
  if (has_read_quorum && std::ranges::any_of(search.responses, [](const auto& entry) {
        return entry.second.is_success_announced;
      })) {
    return true;
  }
  size_t success_count = 0;
  for (const HostId host : voters.witnesses) {
    const auto found = search.responses.find(host);
    if (found == search.responses.end() && !membership.IsRemoved(host)) return false;
    success_count += found != search.responses.end() && found->second.outcome.IsSuccess();
  }
  if (membership.IsRemoved(search.lead)) return success_count > 0 && has_read_quorum;
  return success_count == voters.witnesses.size() && success_count > 1 &&
         has_quorum(Quorum::kWrite, voters.witnesses,
                    [](const LeadFactFrame& response) { return response.is_from_lead; });
}

void OutcomeSearch::HandleCheck(HostId peer, const OutcomeCheckFrame& frame) {
  if (!inventory_.IsKnown(frame.key)) return;
  const Holding* holding = inventory_.FindHolding(frame.key);
  if (IsEligible(holding)) {
    if (searches_.size() < kMaxBackgroundSearchCount) StartSearch(*holding);
    if (const auto search = searches_.find(frame.key); search != searches_.end())
      search->second.checking_hosts.insert(peer);
  } else if (!facts_.GetWriteError()) {
    facts_.WaitUntilCommitted(kLazyDelay, [this, peer, frame] {
      transmitter_.Post(peer, OutcomeCheckFrame{frame.lead, frame.key, /*is_ack=*/true});
    });
  }
}

void OutcomeSearch::HandleResponse(HostId peer, const LeadFactFrame& frame) {
  const auto found = searches_.find(frame.key);
  if (found == searches_.end() || found->second.lead != frame.lead) return;
  Search& search = found->second;
  search.responses.insert_or_assign(peer, frame);
  if (frame.witnesses.version > search.witnesses.version) {
    search.witnesses = frame.witnesses;
    SendQueries(frame.key, search);
  }
  if (search.witnesses.version == FactVersion{}) return;
  const LeadFactFrame* success = FindSuccess(search);
  const bool is_final =
      success != nullptr && HoldsForBothSides(search.witnesses, [&](const Voters& voters) {
        return IsSuccessFinal(search, voters);
      });
  if (!is_final && frame.outcome.IsSuccess()) QueryParticipants(frame.key, search, frame.receivers);
  const auto has_responded = [&](HostId host) {
    return search.responses.contains(host) || services_.options.membership->IsRemoved(host);
  };
  const bool has_all_responses =
      std::ranges::all_of(ListVoters(search.witnesses), has_responded) &&
      (success == nullptr || std::ranges::all_of(search.participants, has_responded));
  if (!is_final && (!has_all_responses || AwaitsDeputy(search))) return;
  Holding* holding = inventory_.FindHolding(frame.key);
  if (is_final && IsEligible(holding)) {
    inventory_.CheckAcceptedManifest(frame.key, success->manifest_sum);
    inventory_.RecordAssignment(*holding, success->flow_count);
    inventory_.RecordOutcome(*holding, success->outcome);
  }
  if (success == nullptr) {
    for (const HostId host : search.checking_hosts)
      transmitter_.Post(host, OutcomeCheckFrame{frame.lead, frame.key, /*is_ack=*/true});
  }
  FinishSearch(frame.key);
  StartQueuedSearches();
}

}  // namespace coflow
