#include "core/retention/outcome_search.h"

namespace coflow {
namespace {

constexpr int kRoundCount = 4;  // They take outcome_timeout.
constexpr size_t kMaxBackgroundSearchCount = 64;

}  // namespace

OutcomeSearch::OutcomeSearch(NodeServices& services, Transmitter& transmitter, Follower& follower,
                             Inventory& inventory)
    : services_(services),
      transmitter_(transmitter),
      follower_(follower),
      inventory_(inventory),
      round_timer_(services.timers, [this] { AdvanceSearches(); }),
      retry_timer_(services.timers, [this] {
        for (const CoflowKey key : std::exchange(timed_out_keys_, {})) queued_keys_.push_back(key);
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
    timed_out_keys_.erase(key);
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

// The nearest hosts may have no store, so each round without a set asks four times as many.
void OutcomeSearch::SendQueries(CoflowKey key, const Search& search) {
  absl::btree_set<HostId> hosts;
  if (search.witnesses.version == FactVersion{}) {
    const size_t host_count = (kWitnessCount + kSpareCount) << (2 * search.round_count);
    VisitRing(*services_.options.membership, search.lead, 0, [&](HostId host) {
      if (host != search.lead) hosts.insert(host);
      return hosts.size() < host_count;
    });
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

void OutcomeSearch::AdvanceSearches() {
  for (auto next = searches_.begin(); next != searches_.end();) {
    auto& [key, search] = *next++;
    if (++search.round_count < kRoundCount) {
      SendQueries(key, search);
      continue;
    }
    timed_out_keys_.insert(key);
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

std::optional<Outcome> OutcomeSearch::FindFinalSuccess(const Search& search) const {
  const LeadFactFrame* newest = &search.responses.begin()->second;
  for (const auto& [host, response] : search.responses) {
    if (response.version > newest->version) newest = &response;
  }
  if (!newest->outcome.IsSuccess() || search.witnesses.version == FactVersion{})
    return std::nullopt;
  const Membership& membership = *services_.options.membership;
  const auto has_quorum = [&](Quorum quorum, std::span<const HostId> hosts, bool needs_success) {
    return HasQuorum(quorum, hosts, [&](HostId host) {
      const auto found = search.responses.find(host);
      if (found == search.responses.end())
        return membership.IsRemoved(host) && !needs_success ? Vote::kIneligible : Vote::kNo;
      return !needs_success || (found->second.outcome.IsSuccess() && found->second.is_from_lead)
                 ? Vote::kYes
                 : Vote::kNo;
    });
  };
  const bool is_final = HoldsForBothSides(search.witnesses, [&](const Voters& voters) {
    // A read quorum of the voters would know a newer set.
    return has_quorum(Quorum::kRead, ListVoters(voters), /*needs_success=*/false) &&
           (membership.IsRemoved(search.lead)
                ? has_quorum(Quorum::kRead, voters.witnesses, /*needs_success=*/false)
                : has_quorum(Quorum::kWrite, voters.witnesses, /*needs_success=*/true));
  });
  return is_final ? std::optional(newest->outcome) : std::nullopt;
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
  const std::optional<Outcome> success = FindFinalSuccess(search);
  const bool has_all_responses = search.witnesses.version != FactVersion{} &&
                                 HoldsForBothSides(search.witnesses, [&](const Voters& voters) {
                                   return std::ranges::all_of(ListVoters(voters), [&](HostId host) {
                                     return search.responses.contains(host);
                                   });
                                 });
  if (!success && !has_all_responses) return;
  Holding* holding = inventory_.FindHolding(frame.key);
  if (success && IsEligible(holding)) inventory_.RecordOutcome(*holding, *success);
  FinishSearch(frame.key);
  StartQueuedSearches();
}

}  // namespace coflow
