#include "core/replication/history_commands.h"

#include <fmt/format.h>

namespace coflow {
namespace {

constexpr Duration kCommandPollInterval = 10ms;
constexpr std::string_view kRemovalRemedy =
    "move those that are lost for good to removed_host_ids, and then erase their data directories "
    "before they ever start again";

// The first recovered set records one list in each of its sides.
constexpr size_t kMaxRegistrarListCount = 2;

// Of each side of each set from which a new directory could otherwise go on. No two lists have the
// same hosts. If there are too many, it omits those for which removed_host_ids has a quorum.
std::vector<Registrars> ListRegistrarLists(const WitnessSearch& search,
                                           const Membership& membership) {
  std::vector<Registrars> lists;
  const auto add_list = [&](const Registrars& registrars) {
    const auto has_same_hosts = [&](const Registrars& other) {
      return std::ranges::is_permutation(registrars, other, {}, &Registrar::host, &Registrar::host);
    };
    if (!registrars.empty() && std::ranges::none_of(lists, has_same_hosts))
      lists.push_back(registrars);
  };
  for (const auto& [history, set] : search.GetSets()) {
    if (search.IsSuperseded(history)) continue;
    add_list(set.current.registrars);
    if (set.next) add_list(set.next->registrars);
  }
  if (lists.size() <= kMaxRegistrarListCount) return lists;
  std::erase_if(lists, [&](const Registrars& registrars) {
    return ListRegistrarsMissingForRecovery(registrars, membership,
                                            [](const Registrar&) { return false; })
        .empty();
  });
  return lists;
}

}  // namespace

void HistoryCommands::InitializeHistory(InitializationCallback callback) {
  StartCommand(Step::kInitializing, /*assume_current=*/false,
               [callback = std::move(callback)](const Result<RecoverySummary>& result) {
                 callback(result.map([](const RecoverySummary& /*summary*/) {}));
               });
}

void HistoryCommands::RecoverHistory(bool assume_current, RecoveryCallback callback) {
  StartCommand(Step::kSearching, assume_current, std::move(callback));
}

void HistoryCommands::StartCommand(Step step, bool assume_current, RecoveryCallback callback) {
  timer_.Set(services_.now);
  if (step_ != Step::kIdle) return refused_callbacks_.push_back(std::move(callback));
  step_ = step;
  step_time_ = services_.now;
  assume_current_ = assume_current;
  callback_ = std::move(callback);
  summary_ = {};
  search_.emplace(services_, group_.GetCoordination().transmitter, services_.options.host,
                  table_.GetWitnesses(), [] {});
  search_->Accelerate();
  group_.RepeatRequests();
}

void HistoryCommands::HandleMembership() {
  if (search_) search_->HandleMembership();
}

void HistoryCommands::FinishCommand(Result<RecoverySummary> result) {
  step_ = Step::kIdle;
  search_.reset();
  readers_.clear();
  std::exchange(callback_, nullptr)(std::move(result));
}

void HistoryCommands::AdvanceCommand() {
  const HostId host = services_.options.host;
  for (const RecoveryCallback& callback : std::exchange(refused_callbacks_, {})) {
    callback(MakeError(ErrorCode::kUnavailable,
                       "`coflow init` or `coflow recover` is already running on host {}", host));
  }
  if (step_ == Step::kIdle) return;
  timer_.Set(services_.now + kCommandPollInterval);
  if (group_.GetState() == CoordinatorState::kResigned)
    return FinishCommand(MakeError(ErrorCode::kUnavailable, "{}", group_.Diagnose().message));
  Result<> result;
  if (search_ && step_ == Step::kInitializing) result = AdvanceInitialization(*search_);
  if (search_ && step_ == Step::kSearching) result = AdvanceSearch(*search_);
  if (search_ && step_ == Step::kReading) return AdvanceReading(*search_);
  if (!result) return FinishCommand(tl::unexpected(std::move(result.error())));
  if (step_ == Step::kCatchingUp && IsReady()) {
    summary_.fact_count = table_.GetFacts().size();
    summary_.witnesses = group_.GetWitnesses();
    return FinishCommand(summary_);
  }
  if (services_.now < step_time_ + services_.options.host_loss_timeout) return;
  const std::string cause = group_.Diagnose().message;
  FinishCommand(
      MakeError(ErrorCode::kUnavailable,
                "host {} has not caught up within host_loss_timeout, and goes on trying{}{}", host,
                cause.empty() ? "" : ": ", cause));
}

bool HistoryCommands::IsReady() const {
  return delegate_.HasCompleteTable() && group_.Diagnose().state == HistoryState::kReady &&
         !group_.GetWitnessSet().next &&
         (!group_.GetWitnesses().empty() || group_.IsOnlyStoringHost());
}

bool HistoryCommands::IsSearchOver(const WitnessSearch& search) const {
  return search.HasVisitedAllHosts() && search.CountAwaitedHosts() == 0 &&
         services_.now >= step_time_ + services_.options.outcome_timeout;
}

Result<> HistoryCommands::AdvanceInitialization(const WitnessSearch& search) {
  const HostId host = services_.options.host;
  if (group_.GetState() != CoordinatorState::kSearching) {
    step_ = Step::kCatchingUp;  // It has found or started a history by itself.
    return {};
  }
  if (!IsSearchOver(search)) return {};
  if (!search.GetSets().empty() || group_.GetWitnessSet().Exists()) {
    return MakeError(ErrorCode::kConflict, "host {} is not new, because it has a witness set; {}",
                     host, group_.Diagnose().message);
  }
  const auto has_responded = [&](HostId other) { return search.HasResponded(other); };
  const std::vector<HostId> hosts = search.GetOrder().ListHosts(SIZE_MAX);
  // With this host, half of the others are a majority.
  if (!HasQuorum(Quorum::kWrite, hosts, has_responded) || !search.HasCandidateQuorum()) {
    return MakeError(
        ErrorCode::kUnavailable,
        "host {} needs responses from most hosts and from half of its candidate voters; "
        "start the silent hosts (such as hosts {}), or remove them from the cluster file",
        host, fmt::join(search.ListSilentHosts(), ", "));
  }
  if (!group_.StartFirstHistory(search))
    return MakeError(ErrorCode::kUnavailable, "{}", DescribeSingleCopy(host));
  step_ = Step::kCatchingUp;
  return {};
}

Result<> HistoryCommands::AdvanceSearch(const WitnessSearch& search) {
  const bool can_commit =
      delegate_.HasCompleteTable() &&
      group_.CanCommit([&](const WitnessLink& link) { return search.HasResponded(link.host); });
  if (can_commit ||
      (group_.Diagnose().state != HistoryState::kConflicting && group_.HasSearchQuorum(search))) {
    if (IsReady()) step_ = Step::kCatchingUp;
    return {};
  }
  if (!IsSearchOver(search)) return {};
  if (Result<> checked = CheckRecovery(search); !checked) return checked;
  summary_ = {.is_new_history = true,
              .is_quarantined = !assume_current_ && !delegate_.HasMerged(),
              .silent_hosts = search.ListSilentHosts()};
  if (delegate_.HasMerged()) {
    summary_.source_hosts = {services_.options.host};
    StartHistory(search);
    return {};
  }
  group_.Suspend();
  step_ = Step::kReading;
  for (const auto& [host, response] : search.GetResponses()) {
    if (response.witnesses.Exists() &&
        (response.watermark != FactVersion{} || response.fact_epoch != 0)) {
      readers_.try_emplace(host, group_.GetCoordination(), host, response);
    }
  }
  return {};
}

Result<> HistoryCommands::CheckRecovery(const WitnessSearch& search) const {
  const HostId host = services_.options.host;
  if (const auto error = group_.GetCoordination().log.GetStore().GetWriteError()) {
    return MakeError(ErrorCode::kResourceExhausted, "host {} cannot write to its disk: {}", host,
                     error->message);
  }
  if (search.GetSets().empty() && !group_.GetWitnessSet().Exists()) {
    return MakeError(ErrorCode::kUnavailable, "no responding host has facts to recover; {}",
                     group_.Diagnose().message);
  }
  if (delegate_.HasMerged() && !IsTableCurrent(search)) {
    return MakeError(
        ErrorCode::kUnavailable,
        "other hosts have facts of host {} that this daemon lacks; restart it, and then "
        "run `coflow recover` again",
        host);
  }
  // Without its own directory, this host may have found only outdated sets.
  const Membership& membership = *services_.options.membership;
  const std::vector<HostId> candidates = search.GetOrder().ListHosts(kRegistrarCount);
  if (!group_.IsOwnerNamed() && !HasQuorum(Quorum::kWrite, candidates, [&](HostId other) {
        return search.HasResponded(other);
      })) {
    return MakeError(
        ErrorCode::kUnavailable,
        "half of the first {} candidate voters of host {} must respond; start the silent hosts "
        "(such as hosts {}), or {}",
        candidates.size(), host, fmt::join(search.ListSilentHosts(), ", "), kRemovalRemedy);
  }
  if (search.ChooseFirstVoters().witnesses.empty() && !services_.options.allow_single_copy)
    return MakeError(ErrorCode::kUnavailable, "{}", DescribeSingleCopy(host));
  const std::vector<Registrars> lists = ListRegistrarLists(search, membership);
  if (lists.size() > kMaxRegistrarListCount) {
    std::vector<HostId> hosts;
    hosts.reserve(lists.back().size());
    for (const Registrar& registrar : lists.back()) hosts.push_back(registrar.host);
    return MakeError(ErrorCode::kUnavailable,
                     "the histories of host {} have {} lists of registrars, and a recovery can "
                     "record {}; drain half of hosts {}, move them to removed_host_ids, and erase "
                     "their data directories before they ever start again",
                     host, lists.size(), kMaxRegistrarListCount, fmt::join(hosts, ", "));
  }
  for (const Registrars& registrars : lists) {
    const std::vector<HostId> hosts = ListRegistrarsMissingForRecovery(
        registrars, membership,
        [&](const Registrar& registrar) { return search.HasStore(registrar.host); });
    if (hosts.empty()) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "more of hosts {} must record the new history of host {}; start them with a "
                     "data directory, which may be empty, or {}",
                     fmt::join(hosts, ", "), host, kRemovalRemedy);
  }
  // The silent voters may have elected another daemon. A set without witnesses elects no other.
  if (delegate_.HasMerged() && !assume_current_ && !group_.GetWitnesses().empty()) {
    return MakeError(ErrorCode::kUnavailable,
                     "this daemon cannot rule out that another has run as host {}; restart it, and "
                     "then run `coflow recover` again",
                     host);
  }
  return {};
}

bool HistoryCommands::IsTableCurrent(const WitnessSearch& search) const {
  const WitnessSet* set = search.FindCurrentSet();
  // A daemon that has replaced this one has named its own directory in the set.
  return set != nullptr && set->GetHistory() == group_.GetWitnessSet().GetHistory() &&
         !IsBackup(*set, services_.options.host, table_.GetDirectoryId()) &&
         std::ranges::none_of(search.GetResponses(),
                              [&](const auto& entry) { return group_.IsReplacedBy(entry.second); });
}

void HistoryCommands::AdvanceReading(const WitnessSearch& search) {
  const Duration timeout = WitnessTicks::kLoss * GetWitnessTickInterval(services_.options);
  if (std::ranges::any_of(readers_, [&](const auto& entry) {
        return !entry.second.GetResult() &&
               services_.now < entry.second.GetProgressTime() + timeout;
      })) {
    return;
  }
  InheritBestHistory(search);
  readers_.clear();
  StartHistory(search);
}

// The best history is one that no other has superseded, and then the one with the most facts.
void HistoryCommands::InheritBestHistory(const WitnessSearch& search) {
  struct History {
    ReplicaContent content;
    std::vector<HostId> hosts;
  };
  std::map<HistoryId, History> histories;
  const auto add_replica = [&](HostId host, HistoryId id, const ReplicaContent& content) {
    if (content.facts.empty() && content.watermark == FactVersion{}) return;
    MergeContent(histories[id].content, content);
    histories[id].hosts.push_back(host);
  };
  add_replica(services_.options.host, table_.GetWitnesses().GetHistory(), GetContent(table_));
  // An interrupted recovery has no watermark yet. Its table still outranks those that it has
  // merged.
  if (IsFirstRecoveredSet(table_.GetWitnesses()))
    histories.try_emplace(table_.GetWitnesses().GetHistory());
  for (const auto& [host, reader] : readers_) {
    const std::optional<ReplicaContent>& content = reader.GetResult();
    content ? add_replica(host, reader.GetHistory(), *content)
            : summary_.silent_hosts.push_back(host);
  }
  for (const auto& [id, set] : search.GetSets()) {
    if (set.erased_version.epoch != 0) MergeContent(histories[id].content, {set.erased_version});
  }
  const auto best = std::ranges::max_element(histories, {}, [&](const auto& entry) {
    return std::pair(!search.IsSuperseded(entry.first), entry.second.content.facts.size());
  });
  if (best == histories.end()) return delegate_.InheritFacts({}, assume_current_);
  summary_.source_hosts = best->second.hosts;
  delegate_.InheritFacts(best->second.content, assume_current_);
  histories.erase(best);
  for (const auto& [id, history] : histories) {
    for (const auto& [fact_id, fact] : history.content.facts) delegate_.HandleDiscardedFact(fact);
  }
}

// The list is bounded, so the histories that still have replicas come first, and then the latest.
void HistoryCommands::StartHistory(const WitnessSearch& search) {
  std::vector<HistoryId> ids;
  const auto add_id = [&](HistoryId id) {
    if (ids.size() < kMaxSupersededHistoryCount && std::ranges::count(ids, id) == 0)
      ids.push_back(id);
  };
  if (group_.GetWitnessSet().Exists()) add_id(group_.GetWitnessSet().GetHistory());
  for (const auto& [id, set] : search.GetSets()) add_id(id);
  for (const auto& [id, set] : search.GetSets()) std::ranges::for_each(set.superseded.ids, add_id);
  std::vector<Registrars> lists = ListRegistrarLists(search, *services_.options.membership);
  lists.resize(kMaxRegistrarListCount);
  group_.StartRecoveredHistory({std::move(ids)}, std::move(lists[0]), std::move(lists[1]));
  delegate_.HandleRecoveredHistory();
  step_ = Step::kCatchingUp;
  step_time_ = services_.now;
}

}  // namespace coflow
