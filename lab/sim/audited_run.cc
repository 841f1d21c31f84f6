#include "sim/audited_run.h"

#include <fmt/format.h>

#include <numeric>

#include "sim/frame_format.h"

namespace coflow {

using namespace std::chrono_literals;

AuditedRun::AuditedRun(SimulatedClusterOptions options, const Sampler& sampler,
                       bool has_early_operator, std::ostream* log)
    : report_{.seed = options.seed},
      log_(log),
      sampler_(sampler),
      cluster_(CompleteOptions(std::move(options))),
      checker_(cluster_, disks_, report_.violations, [this](std::string_view text) { Log(text); }),
      operator_(cluster_, disks_,
                {.is_early = has_early_operator,
                 .is_healthy_since = [this](Time time) { return heal_time_ <= time; },
                 .log = [this](std::string_view text) { Log(text); }}),
      members_(cluster_.GetOptions().host_count) {
  std::iota(members_.begin(), members_.end(), 0);
  cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
    if (IsDropped(datagram)) return false;
    if (log_ == nullptr) return true;
    for (const std::string& frame : FormatFrames(datagram.GetPlaintext()))
      Log(fmt::format("{} > {} {}", datagram.source, datagram.destination, frame));
    return true;
  });
}

SimulatedClusterOptions AuditedRun::CompleteOptions(SimulatedClusterOptions options) {
  options.disk.sync_latency = ToDuration(sampler_.DrawLogUniform(1e-4, 1e-2));
  options.store.max_segment_bytes = 1 << 20;
  options.on_warning = [this](Time time, HostId host, std::string_view message) {
    if (log_ == nullptr) return;
    *log_ << fmt::format("{:10.3f} s host {} warning: {}\n", ToSeconds(time.time_since_epoch()),
                         host, message);
  };
  return options;
}

// The longer delays outlast a takeover by a deputy, and host_loss_timeout.
Duration AuditedRun::DrawDelay() {
  const uint64_t range = sampler_.DrawIndex(3);
  return ToDuration(range == 0   ? sampler_.DrawLogUniform(1e-3, 3)
                    : range == 1 ? sampler_.DrawUniform(3, 20)
                                 : sampler_.DrawUniform(30, 45));
}

void AuditedRun::Log(std::string_view text) {
  if (log_ == nullptr) return;
  *log_ << fmt::format("{:10.3f} s {}\n", ToSeconds(cluster_.GetTime().time_since_epoch()), text);
}

void AuditedRun::TakeBackup(HostId id) {
  backups_[id] = cluster_.GetHost(id).GetFileSystem().TakeSnapshot();
}

void AuditedRun::StartHost(HostId id) {
  Log(fmt::format("host {} starts or continues", id));
  SimulatedHost& host = cluster_.GetHost(id);
  host.Resume();
  if (const Result<> started = host.Start(); !started)
    report_.violations.Add("progress", fmt::format("host {}: {}", id, started.error().message));
}

void AuditedRun::ReplaceDisk(HostId id, std::optional<RestoreKind> restore_kind) {
  SimulatedHost& host = cluster_.GetHost(id);
  Log(fmt::format(
      "host {} stops, and its disk is {}", id,
      restore_kind ? fmt::format("restored by {}", GetName(*restore_kind)) : "emptied"));
  host.Kill();
  restore_kind ? host.RestoreDisk(backups_.at(id), *restore_kind) : host.WipeDisk();
}

void AuditedRun::SubmitRequests(absl::FunctionRef<HostId()> draw_receiver) {
  for (uint64_t count = 1 + sampler_.DrawIndex(2); count > 0; --count) {
    const HostId receiver = draw_receiver();
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id == 0 || (id < 4 && DrawChance(0.3)); ++id)
      flows.push_back({id, receiver, DrawMember()});
    const HostId lead = DrawChance(0.7) ? receiver : DrawMember();
    const Duration timeout = DrawChance(0.7) ? 900ms : 5s;
    checker_.StoreCoflow(lead, std::move(flows), timeout, DrawChance(0.9) ? 2000 : 300'000);
  }
  const size_t count = checker_.GetCoflowCount();
  if (count > 0 && DrawChance(0.5)) checker_.ReleaseCoflow(sampler_.DrawIndex(count));
  if (count > 0 && DrawChance(0.5)) checker_.ReadCoflow(sampler_.DrawIndex(count));
}

std::string AuditedRun::DescribeGauges(const NodeMetrics& metrics) const {
  if (metrics.catching_up + metrics.lagging_witnesses + metrics.unrepaired_flows +
          metrics.needs_recovery ==
      0)
    return "";
  return fmt::format("catching_up {}, lagging_witnesses {}, unrepaired_flows {}, needs_recovery {}",
                     metrics.catching_up, metrics.lagging_witnesses, metrics.unrepaired_flows,
                     metrics.needs_recovery);
}

void AuditedRun::WaitForGauges() {
  constexpr Duration kGaugeTimeout = 180s;
  std::string text;
  for (const Time limit = cluster_.GetTime() + kGaugeTimeout; cluster_.GetTime() < limit;) {
    cluster_.RunFor(1s);
    for (const HostId id : members_) cluster_.GetHost(id).ConfirmPeers();
    cluster_.RunFor(100ms);
    text.clear();
    for (const HostId id : members_) {
      const std::string gauges = DescribeGauges(cluster_.GetHost(id).GetMetrics());
      if (!gauges.empty()) text += fmt::format(" host {} has {};", id, gauges);
    }
    if (text.empty()) return Log("the gauges are 0");
  }
  report_.violations.Add("progress",
                         fmt::format("{} s after the heal:{}", kGaugeTimeout / 1s, text));
}

void AuditedRun::CheckProgress(std::span<const HostId> hosts, Duration timeout,
                               std::string_view occasion) {
  const size_t first_index = checker_.GetCoflowCount();
  for (const HostId id : hosts) checker_.StoreCoflow(id, {{0, id, DrawHost(hosts)}}, timeout, 2000);
  cluster_.RunFor(timeout);
  for (size_t index = first_index; index < checker_.GetCoflowCount(); ++index) {
    if (checker_.IsComplete(index)) continue;
    report_.violations.Add(
        "progress", fmt::format("coflow {} started {} and did not complete", index, occasion));
  }
}

void AuditedRun::AuditRound() {
  heal_time_ = cluster_.GetTime();
  WaitForGauges();
  checker_.AuditCoflows();
  if (IsValid()) CheckProgress(members_, 10s, "on a healthy cluster");
}

SeedReport AuditedRun::FinishReport() {
  report_.violations.Merge(disks_.GetViolations());
  report_.exempt_read_failure_count = checker_.GetExpectedErrorCount();
  report_.remedy_count = operator_.GetRemedyCount();
  report_.orphan_count = cluster_.SumMetrics().orphaned_flows;
  report_.coflow_count = checker_.GetCoflowCount();
  for (size_t index = 0; index < report_.coflow_count; ++index)
    report_.complete_count += checker_.IsComplete(index) ? 1 : 0;
  return report_;
}

}  // namespace coflow
