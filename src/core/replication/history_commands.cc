#include "core/replication/history_commands.h"

#include <fmt/format.h>

namespace coflow {
namespace {

constexpr Duration kCommandPollInterval = 10ms;

// Returns a set with the lists of registrars from which a new directory could otherwise go on, one
// in each side, and with the directories that have responded. Returns nothing if there are more
// lists.
std::optional<WitnessSet> CollectRegistrars(const WitnessSearch& search) {
  std::vector<Registrars> lists;
  const auto add_list = [&](const Registrars& registrars) {
    if (!registrars.empty() &&
        std::ranges::none_of(lists, std::bind_front(HaveSameHosts, std::cref(registrars)))) {
      lists.push_back(registrars);
    }
  };
  for (const auto& [history, set] : search.GetSets()) {
    if (search.IsSuperseded(history)) continue;
    add_list(set.current.registrars);
    if (set.next) add_list(set.next->registrars);
  }
  if (lists.size() > 2) return std::nullopt;
  for (Registrars& registrars : lists) {
    for (Registrar& registrar : registrars) {
      if (search.HasStore(registrar.host))
        registrar =
            MakeRegistrar(registrar.host, search.FindResponse(registrar.host)->directory_id);
    }
  }
  WitnessSet set;
  if (!lists.empty()) set.current.registrars = lists.front();
  if (lists.size() == 2) set.next = Voters{.registrars = lists.back()};
  return set;
}

// The hosts that may store a set which `search` has not found.
std::vector<HostId> ListUnseenHosts(const WitnessSearch& search, const Membership& membership) {
  std::vector<HostId> hosts =
      search.GetOrder().ListHosts(kVoterCount, [&](HostId host) { return !search.HasStore(host); });
  std::set<HostId> unlisted_hosts = membership.removed_hosts;
  // A drained host is in no set, so the cluster file may omit these by mistake.
  for (const auto& [history, set] : search.GetSets()) {
    for (const HostId host : ListMembers(set)) {
      if (!membership.Contains(host) && !search.IsSuperseded(history)) unlisted_hosts.insert(host);
    }
  }
  for (const HostId host : unlisted_hosts) {
    if (hosts.size() == kVoterCount) break;
    hosts.push_back(host);
  }
  std::ranges::sort(hosts);
  return hosts;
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
  search_.emplace(services_, group_.GetCoordination().transmitter, group_.GetCoordination().peers,
                  services_.options.host, table_.GetWitnesses(), [] {});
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
      delegate_.HasCompleteTable() && !group_.LacksRecoveryId(group_.GetWitnessSet()) &&
      group_.CanCommit([&](const WitnessLink& link) { return search.HasResponded(link.host); });
  if (can_commit ||
      (group_.Diagnose().state != HistoryState::kConflicting && group_.HasSearchQuorum(search))) {
    if (IsReady()) step_ = Step::kCatchingUp;
    return {};
  }
  if (!IsSearchOver(search)) return {};
  if (Result<> checked = CheckRecovery(search); !checked) return checked;
  Result<WitnessSet> first_set = PlanFirstSet(search);
  if (!first_set) return tl::unexpected(std::move(first_set.error()));
  first_set_ = std::move(*first_set);
  AddSupersededHistories(search);
  summary_ = {.is_new_history = true,
              .is_quarantined = !assume_current_ && !delegate_.HasMerged(),
              .silent_hosts = search.ListSilentHosts()};
  if (delegate_.HasMerged()) {
    summary_.source_hosts = {services_.options.host};
    StartHistory();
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
  // A daemon that has replaced this one names its own directory in the set, but so did the one
  // that this daemon has replaced.
  if (delegate_.HasMerged() && IsBackup(*search.FindCurrentSet(), host, table_.GetDirectoryId())) {
    return MakeError(ErrorCode::kUnavailable,
                     "the witness set of host {} names another data directory, so this daemon may "
                     "lack facts; restart it, and then run `coflow recover` again",
                     host);
  }
  if (search.ChooseFirstVoters().witnesses.empty()) {
    if (!services_.options.allow_single_copy)
      return MakeError(ErrorCode::kUnavailable, "{}", DescribeSingleCopy(host));
    // The first commit would wait for one of them.
    if (const std::vector<HostId> hosts = search.ListSilentHosts(); !hosts.empty())
      return MakeError(ErrorCode::kUnavailable, "{}", DescribeSilentCandidates(host, hosts));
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

// It lasts through a restart, and changes with the first set that has it.
RecoveryId HistoryCommands::ComputeNewRecoveryId() const {
  const std::array<uint64_t, 2> fields{table_.GetDirectoryId(), table_.GetWitnesses().GetHistory()};
  return kMinRecoveryId +
         ComputeChecksum(std::as_bytes(std::span(fields))) % (kMaxRecoveryId - kMinRecoveryId + 1);
}

bool HistoryCommands::CanTellAllRegistrars(const WitnessSearch& search,
                                           const WitnessSet& first_set) const {
  if (!search.CanTellRegistrars(first_set, first_set)) return false;
  const bool has_seen_all_hosts = ListUnseenHosts(search, *services_.options.membership).empty();
  return std::ranges::all_of(search.GetSets(), [&](const auto& entry) {
    const auto& [history, set] = entry;
    if (search.IsSuperseded(history)) return true;
    // The lists of a first recovered set are those of an earlier search.
    if (has_seen_all_hosts && !IsFirstRecoveredSet(set)) return true;
    // No other recovery has followed a set that names this directory. A later list would be in that
    // directory, or in more than half of those of this list; see AreNextRegistrarsRecorded.
    const bool is_named = group_.IsOwnerNamed() && history == group_.GetWitnessSet().GetHistory() &&
                          !group_.LacksRecoveryId(set) && !set.current.registrars.empty();
    return (has_seen_all_hosts || is_named) && search.CanTellRegistrars(set, first_set);
  });
}

Result<WitnessSet> HistoryCommands::PlanFirstSet(const WitnessSearch& search) const {
  RecoveryId id = group_.GetConfiguredRecoveryId();
  const RecoveryId new_id = ComputeNewRecoveryId();
  if (id == new_id) return WitnessSet{.superseded = {{id}}};
  if (std::optional<WitnessSet> set = CollectRegistrars(search);
      set && CanTellAllRegistrars(search, *set)) {
    if (id == 0) id = FindRecoveryId(group_.GetWitnessSet());
    if (id != 0) set->superseded.ids = {id};
    return *set;
  }
  const std::vector<HostId> hosts = ListUnseenHosts(search, *services_.options.membership);
  const std::string remedy =
      hosts.empty() ? ""
                    : fmt::format(
                          "start the silent or removed hosts (such as hosts {}) with their "
                          "data directories, or ",
                          fmt::join(hosts, ", "));
  return MakeError(
      ErrorCode::kUnavailable,
      "after a later disk loss, host {0} could resume an earlier history on hosts that "
      "have missed this recovery; {1}set `recovery_id = {2}` in the entry of host {0} "
      "in its cluster file and run `coflow reload`; then repeat this command",
      services_.options.host, remedy, new_id);
}

bool HistoryCommands::IsTableCurrent(const WitnessSearch& search) const {
  const WitnessSet* set = search.FindCurrentSet();
  return set != nullptr && set->GetHistory() == group_.GetWitnessSet().GetHistory() &&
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
  StartHistory();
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

// A history that responds later is a conflict, because the plan does not cover its registrars.
// The list is bounded, so the histories that still have replicas come first, and then the latest.
void HistoryCommands::AddSupersededHistories(const WitnessSearch& search) {
  std::vector<HistoryId>& ids = first_set_.superseded.ids;
  const auto add_id = [&](HistoryId id) {
    if (ids.size() < kMaxSupersededHistoryCount && !IsRecoveryId(id) && !Supersedes(first_set_, id))
      ids.push_back(id);
  };
  if (group_.GetWitnessSet().Exists()) add_id(group_.GetWitnessSet().GetHistory());
  for (const auto& [id, set] : search.GetSets()) add_id(id);
  for (const auto& [id, set] : search.GetSets()) std::ranges::for_each(set.superseded.ids, add_id);
}

void HistoryCommands::StartHistory() {
  group_.StartRecoveredHistory(std::exchange(first_set_, {}));
  delegate_.HandleRecoveredHistory();
  step_ = Step::kCatchingUp;
  step_time_ = services_.now;
}

}  // namespace coflow
