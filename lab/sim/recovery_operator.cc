#include "sim/recovery_operator.h"

#include <fmt/format.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusPollInterval = 500ms;
// An error that lasts this long on a healthy cluster will not end by itself.
constexpr Duration kErrorTimeout = 10s;
constexpr Duration kRemedyInterval = 5s;
constexpr double kEarlyRemedyShare = 0.2;  // Of the polls.

bool NeedsOperator(HistoryState state) {
  return state == HistoryState::kNeedsInit || state == HistoryState::kNeedsRecovery ||
         state == HistoryState::kConflicting || state == HistoryState::kFenced;
}

// A command that has timed out may have started its history.
bool MayHaveTakenEffect(const Error& error) {
  return error.message.find("goes on trying") != std::string::npos;
}

}  // namespace

bool NamesRemedy(const Error& error) {
  return error.code == ErrorCode::kUnavailable &&
         (error.message.find("coflow recover") != std::string::npos ||
          error.message.find("coflow init") != std::string::npos);
}

std::optional<RecoveryId> ParseRequestedRecoveryId(const Error& error) {
  constexpr std::string_view kPrefix = "`recovery_id = ";
  const size_t offset = error.message.find(kPrefix);
  if (offset == std::string::npos) return std::nullopt;
  return std::stoul(error.message.substr(offset + kPrefix.size()));
}

RecoveryOperator::RecoveryOperator(SimulatedCluster& cluster, DiskHistory& disks,
                                   RecoveryOperatorOptions options)
    : cluster_(cluster),
      disks_(disks),
      options_(std::move(options)),
      sampler_(HashValues(cluster.GetOptions().seed, 13)),
      hosts_(cluster.GetOptions().host_count),
      poll_alarm_(cluster.GetQueue(), [this] { PollHosts(); }) {
  poll_alarm_.Set(cluster.GetTime() + kStatusPollInterval);
}

// The status has the message with which requests fail, and which `coflow doctor` prints.
void RecoveryOperator::PollHosts() {
  const Time now = cluster_.GetTime();
  poll_alarm_.Set(now + kStatusPollInterval);
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const auto id = static_cast<HostId>(index);
    SimulatedHost& host = cluster_.GetHost(id);
    HostState& state = hosts_[id];
    const HistoryStatus status =
        host.IsRunning() && !host.IsPaused() ? host.GetNode().GetHistoryStatus() : HistoryStatus{};
    // A host names no remedy during the first outcome_timeout of its stall.
    if (host.IsRunning() && status.state == HistoryState::kReady) {
      state.stall_time = now - cluster_.GetOptions().node.outcome_timeout;
    }
    state.error_time = NeedsOperator(status.state) ? std::min(state.error_time, now) : kNever;
    if (state.error_time == kNever || now < state.next_remedy_time) continue;
    if (options_.is_early ? sampler_.DrawUniform() < kEarlyRemedyShare
                          : state.error_time + kErrorTimeout <= now &&
                                options_.is_healthy_since(now - kErrorTimeout)) {
      ApplyRemedy(id, status);
    }
  }
}

void RecoveryOperator::ApplyRemedy(HostId id, const HistoryStatus& status) {
  const Time now = cluster_.GetTime();
  hosts_[id].next_remedy_time = now + kRemedyInterval;
  remedies_.push_back({hosts_[id].stall_time, now, fmt::format("host {}: {}", id, status.message)});
  options_.log("operator reads " + remedies_.back().description);
  if (std::exchange(hosts_[id].needs_restart, false) || status.state == HistoryState::kFenced)
    return RestartHost(id);
  status.state == HistoryState::kNeedsInit ? InitializeHost(id) : RecoverHost(id);
  cluster_.GetHost(id).Wake();
}

// A command can take effect although its daemon dies before the result.
void RecoveryOperator::InitializeHost(HostId id) {
  const size_t index = disks_.StartRecovery(id, hosts_[id].stall_time);
  SimulatedHost& host = cluster_.GetHost(id);
  host.GetNode().InitializeHistory(host.GetLocalTime(), [this, id, index](const Result<>& result) {
    options_.log(
        fmt::format("operator's init on host {}: {}", id, result ? "ok" : result.error().message));
    disks_.FinishRecovery(index, /*has_kept_facts=*/!result && !MayHaveTakenEffect(result.error()));
  });
}

void RecoveryOperator::RecoverHost(HostId id) {
  recovered_hosts_.insert(id);
  if (const auto recovery_id = std::exchange(hosts_[id].requested_recovery_id, std::nullopt))
    cluster_.SetRecoveryId(id, *recovery_id);
  const bool assumes_current = !disks_.HasDiskFault(id) && sampler_.DrawIndex(2) == 0;
  const size_t index = disks_.StartRecovery(id, hosts_[id].stall_time);
  if (options_.sink != nullptr) {
    options_.sink->Record(
        {.time = cluster_.GetTime().time_since_epoch(), .kind = EventKind::kRecovery, .host = id});
  }
  SimulatedHost& host = cluster_.GetHost(id);
  host.GetNode().RecoverHistory(
      host.GetLocalTime(), assumes_current, [=, this](const Result<RecoverySummary>& summary) {
        options_.log(fmt::format(
            "operator's recover on host {}, assume_current={}: {}", id, assumes_current,
            summary ? fmt::format("is_new_history={} is_quarantined={} source_hosts=[{}]",
                                  summary->is_new_history, summary->is_quarantined,
                                  fmt::join(summary->source_hosts, ", "))
                    : summary.error().message));
        hosts_[id].needs_restart =
            !summary && summary.error().message.find("restart it") != std::string::npos;
        if (!summary) hosts_[id].requested_recovery_id = ParseRequestedRecoveryId(summary.error());
        disks_.FinishRecovery(index, summary ? assumes_current || !summary->is_quarantined
                                             : !MayHaveTakenEffect(summary.error()));
      });
}

void RecoveryOperator::RestartHost(HostId id) {
  SimulatedHost& host = cluster_.GetHost(id);
  host.Kill();
  if (options_.sink != nullptr) {
    const Duration time = cluster_.GetTime().time_since_epoch();
    const Fault restart{.kind = FaultKind::kKill, .hosts = {id}};
    options_.sink->RecordFault(time, restart);
    options_.sink->RecordDaemonStop(time, id);
    options_.sink->RecordHeal(time, restart);
  }
  if (const Result<> started = host.Start(); !started) options_.log(started.error().message);
}

bool RecoveryOperator::HasIntervened(Time start_time, Time end_time) const {
  return std::ranges::any_of(remedies_, [&](const Remedy& remedy) {
    return remedy.stall_time <= end_time && start_time <= remedy.time + kRemedyInterval;
  });
}

void RecoveryOperator::ReportRemedies(Violations& violations) const {
  if (options_.is_early) return;
  for (const Remedy& remedy : remedies_) {
    violations.Add("progress",
                   fmt::format("single disk faults needed an operator at {:.3f} s; {}",
                               ToSeconds(remedy.time.time_since_epoch()), remedy.description));
  }
}

}  // namespace coflow
