#include "sim/scenario.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "harness/fault_timeline.h"
#include "harness/random.h"
#include "sim/domain_layout.h"
#include "sim/job_faults.h"
#include "sim/membership_phase.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Action = ScriptedStep::Action;

constexpr Duration kArrivalPeriod = 3s;
constexpr int kTraceCoflowCount = 24;
constexpr int kScriptedCoflowCount = 24;
constexpr int kMaxGatherCount = 48;
// A coflow that starts this long after the last heal must complete.
constexpr Duration kMaxDrawnTimeout = 8s;
constexpr Duration kRecoveryTime = 1500ms;
// The same if an operator has to act.
constexpr Duration kRemedyTime = 40s;
// The same after the audit, by when even small tables must have room again.
constexpr Duration kTableRecoveryTime = 400s;

class ScenarioGenerator {
 public:
  ScenarioGenerator(uint64_t seed, FaultMix fault_mix)
      : seed_(seed), sampler_(HashValues(seed, 0)) {
    scenario_.fault_mix = fault_mix;
  }

  Scenario Generate() {
    DrawCluster();
    scenario_.trace.host_count = scenario_.cluster.host_count;
    for (int index = 0; index < kTraceCoflowCount; ++index) {
      const Duration start = index == 0 ? kArrivalPeriod : DrawStart();
      const Duration timeout = DrawTimeout();
      scenario_.trace.AddCoflow(start, timeout, 1 + sampler_.DrawIndex(3), DrawFlows(timeout));
    }
    scenario_.trace.Normalize();
    DrawFaults();
    if (scenario_.fault_mix == FaultMix::kLongOutages) ProlongFaults();
    for (int index = 0; index < kScriptedCoflowCount; ++index) DrawScriptedCoflow();
    AddRecoveryCoflow(scenario_.last_heal + kRecoveryTime, 900ms);
    DrawOperatingConditions();
    for (ScriptedCoflow& coflow : scenario_.scripted_coflows) DrawSourcesAndReleases(coflow);
    SetRepairTime();
    scenario_.audit_time = scenario_.last_heal + Scenario::kCompletionTimeout;
    const bool changes_membership = scenario_.fault_mix == FaultMix::kMembership;
    if (!changes_membership && DrawChance(0.3)) DrawLossSequence();
    scenario_.audit_time += DrawDuration(1ms, 60s);
    AddRecoveryCoflow(scenario_.audit_time + kTableRecoveryTime, 5s);
    for (uint64_t count = sampler_.DrawIndex(kMaxGatherCount); count > 0; --count) DrawGather();
    DrawWorkers();
    AddRecoveryGather();
    // With the default thresholds few of these gathers would use relays or hold requests back.
    if (DrawChance(0.5)) scenario_.cluster.node.gather.min_relayed_datagram_count = 3;
    if (DrawChance(0.3)) scenario_.cluster.node.gather.sample_size = 2;
    for (ScriptedCoflow& coflow : scenario_.scripted_coflows) {
      coflow.allows_unknown_status = DrawChance(0.4);
      if (coflow.options.timeout > kBulkTimeout && !coflow.options.finish_late && DrawChance(0.4))
        DrawMove(coflow);
    }
    if (changes_membership) AddMembershipPhase();
    return std::move(scenario_);
  }

 private:
  bool DrawChance(double probability) { return sampler_.DrawUniform() < probability; }
  HostId DrawHost() { return sampler_.DrawIndex(scenario_.cluster.host_count); }
  Duration DrawDuration(Duration low, Duration high) {
    return Duration(std::llround(sampler_.DrawLogUniform(low.count(), high.count())));
  }
  Duration DrawStart() { return Duration(sampler_.DrawIndex(kArrivalPeriod.count())); }
  // Half of these times are shortly before a fault of the first phase, or before its end.
  Duration DrawStartNearFault() {
    const Duration start = DrawStart();
    if (scenario_.faults.empty() || !DrawChance(0.5)) return start;
    const Fault& fault = scenario_.faults[sampler_.DrawIndex(scenario_.faults.size())];
    const Duration edge = fault.start + (DrawChance(0.7) ? 0s : fault.duration);
    return edge > kArrivalPeriod ? start
                                 : std::max<Duration>(0s, edge - DrawDuration(100us, 100ms));
  }
  Duration DrawTimeout() {
    return DrawChance(0.2) ? DrawDuration(1100ms, kMaxDrawnTimeout) : DrawDuration(10ms, 600ms);
  }

  void DrawCluster() {
    SimulatedClusterOptions& cluster = scenario_.cluster;
    cluster.seed = seed_;
    cluster.host_count =
        (scenario_.fault_mix == FaultMix::kLongOutages ? 2 : 3) + sampler_.DrawIndex(8);
    if (scenario_.fault_mix == FaultMix::kRackLoss) {
      cluster.host_count += 4;
      cluster.labels = DrawLabels(sampler_, cluster.host_count, 5 + sampler_.DrawIndex(2));
    }
    cluster.fabric.link_mbps = std::array{20, 100, 100, 1000}[sampler_.DrawIndex(4)];
    cluster.fabric.rtt = DrawDuration(50us, 3ms);
    cluster.fabric.port_buffer_bytes = DrawChance(0.3) ? 32 << 10 : 128 << 10;
    cluster.disk.sync_latency = DrawDuration(100us, 4ms);
    cluster.max_clock_skew = DrawChance(0.5) ? 100e-6 : 0;
    cluster.store.cache_bytes = DrawChance(0.5) ? 64 << 10 : 64 << 20;
    cluster.store.max_segment_bytes = 1 << 20;
    cluster.node.copy_retention = 300s;
    if (DrawChance(0.2)) cluster.node.memory_quota_bytes = 4 << 20;
    if (DrawChance(0.5)) scenario_.replay_share = sampler_.DrawLogUniform(0.002, 0.2);
  }

  std::vector<TraceFlow> DrawFlows(Duration timeout) {
    const auto host_count = static_cast<HostId>(scenario_.cluster.host_count);
    const HostId center = DrawHost();
    const uint64_t shape = sampler_.DrawIndex(6);
    const uint64_t width = 1 + sampler_.DrawIndex(DrawChance(0.1) ? 60 : 12);
    const uint64_t side = 2 + width % 3;
    const uint64_t flow_count = shape == 2 ? side * side : width;
    const double max_total_bytes = timeout > kBulkTimeout ? 6e6 : DrawChance(0.2) ? 2e6 : 3e5;
    const double mean_bytes = sampler_.DrawLogUniform(max_total_bytes / 300, max_total_bytes) /
                              static_cast<double>(flow_count);
    const bool has_stragglers = DrawChance(0.3);
    std::vector<TraceFlow> flows(flow_count);
    for (uint64_t index = 0; index < flow_count; ++index) {
      const HostId other = DrawHost();
      const std::array<std::pair<uint64_t, uint64_t>, 6> pairs{{
          {other, center},                                 // Fan-in.
          {center, other},                                 // One-to-many.
          {center + index / side, center + index % side},  // All-to-all.
          {center + 2 * index, center + 2 * index + 1},    // Pairs.
          {center, center},                                // Within one host.
          {center + 1 + index % (host_count - 1), center},
      }};
      TraceFlow& flow = flows[index];
      flow.sender = pairs[shape].first % host_count;
      flow.receiver = pairs[shape].second % host_count;
      flow.bytes = DrawChance(0.1) ? 0 : std::llround(mean_bytes * sampler_.DrawLogNormal(0.7));
      if (has_stragglers && DrawChance(0.3)) flow.ready_us = DrawDuration(10us, timeout) / 1us;
    }
    return flows;
  }

  void DrawFaults() {
    FaultScheduleOptions options{.seed = seed_, .mean_interval = DrawDuration(40ms, 600ms)};
    options.max_duration = DrawDuration(50ms, 2s);
    const double kind_share = DrawChance(0.3) ? 1 : 0.3;
    for (int kind = 0; kind < kFaultKindCount; ++kind) {
      if (DrawChance(kind_share)) options.kinds.push_back(static_cast<FaultKind>(kind));
    }
    if (scenario_.fault_mix == FaultMix::kRackLoss) options.kinds.push_back(FaultKind::kEmptyDisk);
    scenario_.faults = GenerateFaults(scenario_.trace, options);
    std::optional<HostId> disk_victim;
    for (Fault& fault : scenario_.faults) {
      // The fault model allows the total loss of one host.
      if (LosesDisk(fault.kind) && !disk_victim) disk_victim = fault.hosts.front();
      if (LosesDisk(fault.kind) && fault.hosts.front() != disk_victim) {
        fault.kind = FaultKind::kPowerLoss;
      }
      if (IsPartition(fault.kind) && DrawChance(0.5)) AimPartition(fault);
      scenario_.last_heal = std::max(scenario_.last_heal, fault.start + fault.duration);
    }
  }

  // Prolongs up to two faults, and removes the later ones that would collide with them.
  void ProlongFaults() {
    // The replay of a trace gives up on a read after a few seconds.
    scenario_.trace.coflows.clear();
    std::vector<Fault>& faults = scenario_.faults;
    for (uint64_t count = 1 + sampler_.DrawIndex(2); count > 0 && !faults.empty(); --count) {
      Fault& drawn = faults[sampler_.DrawIndex(faults.size())];
      drawn.duration = DrawDuration(5s, 100s);
      scenario_.last_heal = std::max(scenario_.last_heal, drawn.start + drawn.duration);
      std::erase_if(faults, [outage = drawn](const Fault& fault) {
        return fault.start > outage.start &&
               ((IsPartition(fault.kind) && IsPartition(outage.kind)) ||
                std::ranges::find_first_of(fault.hosts, outage.hosts) != fault.hosts.end());
      });
    }
  }

  // Cuts off half of the senders, or the lead, of the coflow that started last.
  void AimPartition(Fault& fault) {
    const Trace& trace = scenario_.trace;
    CoflowIndex index = 0;
    while (index + 1 < trace.coflows.size() && trace.coflows[index + 1].start < fault.start) {
      ++index;
    }
    std::set<HostId> senders;
    for (const TraceFlow& flow : trace.GetFlows(index)) senders.insert(flow.sender);
    if (senders.size() < 2 || DrawChance(0.5)) {
      fault.hosts = {trace.coflows[index].lead};
    } else {
      fault.hosts.assign(senders.begin(), std::next(senders.begin(), senders.size() / 2));
    }
  }

  ScriptedCoflow& AddScriptedCoflow(Duration start, Duration timeout) {
    return scenario_.scripted_coflows.emplace_back(
        ScriptedCoflow{.options = {.timeout = timeout}, .start = start});
  }

  FlowContent DrawContent(uint64_t size) { return {sampler_.DrawIndex(kContentPeriod), size}; }

  void DrawScriptedCoflow() {
    const Duration timeout = DrawTimeout();
    ScriptedCoflow& coflow = AddScriptedCoflow(DrawStartNearFault(), timeout);
    const std::vector<TraceFlow> flows = DrawFlows(timeout);
    coflow.lead = DrawChance(0.5) ? flows.front().receiver : DrawHost();
    coflow.options.finish_late = DrawChance(0.25);
    coflow.release_delay = DrawDuration(100us, 3s);
    auto add_step = [&](Action action, HostId host, Duration max_delay, double delay_probability) {
      const Duration delay = DrawChance(delay_probability) ? DrawDuration(50us, max_delay) : 0s;
      coflow.steps.push_back({.action = action, .host = host, .delay = delay});
    };
    add_step(Action::kOpen, coflow.lead, timeout * 3 / 2, 0.3);

    const bool has_extra_attempts = DrawChance(0.4);
    const bool omits_flow = DrawChance(0.08);
    std::set<HostId> receivers;
    for (FlowId id = 0; id < flows.size(); ++id) {
      const TraceFlow& flow = flows[id];
      receivers.insert(flow.receiver);
      coflow.options.flows.push_back(
          {id, flow.receiver, DrawChance(0.5) ? flow.sender : kUnknownHost});
      if (omits_flow && id == 0) continue;
      ScriptedStep send{Action::kSend, flow.sender, flow.ready_us * 1us, id,
                        DrawContent(flow.bytes)};
      coflow.steps.push_back(send);
      if (!has_extra_attempts || DrawChance(0.6)) continue;
      if (DrawChance(0.7)) {
        send.host = DrawHost();
        coflow.options.flows.back().sender = kUnknownHost;
      }
      send.delay = DrawChance(0.3) ? 0s : DrawDuration(10us, 2 * timeout);
      if (DrawChance(0.5)) send.content = DrawContent(flow.bytes + sampler_.DrawIndex(2));
      coflow.steps.push_back(send);
    }
    if (DrawChance(0.15) || (omits_flow && coflow.options.finish_late)) {
      add_step(Action::kCancel, DrawHost(), 2 * timeout, 1);
    }
    while (DrawChance(0.5)) add_step(Action::kWatch, DrawHost(), timeout + 3s, 0.5);
    while (DrawChance(0.5)) add_step(Action::kGetStatus, DrawHost(), timeout + 3s, 1);
    for (const HostId receiver : receivers) add_step(Action::kRead, receiver, timeout + 3s, 0.6);
  }

  void DrawOperatingConditions() {
    // chrony slews a monotonic clock by up to a twelfth.
    if (DrawChance(0.2)) scenario_.cluster.max_clock_skew = 0.083;
    if (DrawChance(0.1)) {
      scenario_.cluster.node.max_coflow_count = 2 + sampler_.DrawIndex(20);
      scenario_.cluster.node.max_flow_count = 100 + sampler_.DrawIndex(100);
      // The tables can still be full. The coflow after the audit checks progress instead.
      scenario_.scripted_coflows.back().must_complete = false;
    }
    while (DrawChance(0.25)) {
      const Duration start = DrawStart();
      const Duration end = std::min(start + DrawDuration(10ms, 2s), scenario_.last_heal);
      if (start < end) scenario_.drains.push_back({DrawHost(), start, end});
    }
  }

  void DrawSourcesAndReleases(ScriptedCoflow& coflow) {
    const double file_share = coflow.options.timeout > kBulkTimeout ? 0.8 : 0.2;
    for (ScriptedStep& step : coflow.steps) step.is_file = DrawChance(file_share);
    if (DrawChance(0.3))
      coflow.first_released_flow = sampler_.DrawIndex(coflow.options.flows.size());
    coflow.reread_delay = DrawDuration(100us, 3s);
    coflow.is_retained = DrawChance(0.3);
  }

  // Opens the coflow with another host as one of its receivers. One of that host's flows is not
  // sent before the move, so the coflow cannot complete without it.
  void DrawMove(ScriptedCoflow& coflow) {
    const std::vector<ExpectedFlow>& flows = coflow.options.flows;
    const HostId old_receiver = DrawHost();
    if (std::ranges::count(flows, old_receiver, &ExpectedFlow::receiver) > 0) return;
    const ExpectedFlow& withheld_flow = flows[sampler_.DrawIndex(flows.size())];
    coflow.old_receiver = old_receiver;
    coflow.new_receiver = withheld_flow.receiver;
    std::vector<ScriptedStep> added_steps{
        {Action::kMove, coflow.lead, DrawDuration(1ms, coflow.options.timeout)}};
    for (ScriptedStep& step : coflow.steps) {
      const bool is_moved_send =
          step.flow_id && flows[*step.flow_id].receiver == coflow.new_receiver;
      if (is_moved_send && step.flow_id != withheld_flow.id)
        added_steps.emplace_back(step).is_to_old_receiver = true;
      step.is_after_move =
          is_moved_send || (step.action == Action::kRead && step.host == coflow.new_receiver);
    }
    coflow.steps.insert(coflow.steps.end(), added_steps.begin(), added_steps.end());
  }

  // Two seconds, plus the time that all the retained bytes need at half of one link's rate.
  void SetRepairTime() {
    uint64_t retained_bytes = 0;
    for (const ScriptedCoflow& coflow : scenario_.scripted_coflows) {
      if (!coflow.is_retained) continue;
      for (const ScriptedStep& step : coflow.steps) retained_bytes += step.content.size;
    }
    const double bytes_per_second = scenario_.cluster.fabric.link_mbps * 1e6 / 8 / 2;
    scenario_.repair_time = RepairLimits{}.repair_time +
                            ToDuration(static_cast<double>(retained_bytes) / bytes_per_second);
  }

  // Any hosts lose their disks or their memory, each just after the last loss has to be repaired.
  // Each loss moves the audit further back.
  void DrawLossSequence() {
    Duration& time = scenario_.audit_time;
    const auto add_loss = [&](HostId host) {
      using enum FaultKind;
      const FaultKind kind =
          std::array{kEmptyDisk, kEmptyDisk, kOldDisk, kKill, kPowerLoss}[sampler_.DrawIndex(5)];
      const Duration end = time + DrawDuration(1ms, 2s);
      const Duration start = kind == kOldDisk ? DrawDuration(10ms, time) : time;
      scenario_.faults.push_back({kind, start, end - start, {host}});
      time = end + scenario_.repair_time + 1ms;
    };
    const size_t host_count = scenario_.cluster.host_count;
    if (host_count >= 5 && DrawChance(0.3)) {
      // One host stays away until it is declared lost, and until another has failed.
      const HostId lost_host = DrawHost();
      const Duration start = time;
      time += RepairLimits{}.host_loss_timeout + scenario_.repair_time + 1ms;
      add_loss((lost_host + 1 + sampler_.DrawIndex(host_count - 1)) % host_count);
      scenario_.faults.push_back({FaultKind::kEmptyDisk, start, time - start, {lost_host}});
      time += scenario_.repair_time + 1ms;
    }
    for (uint64_t count = 2 + sampler_.DrawIndex(5); count > 0; --count) add_loss(DrawHost());
  }

  FlowContent DrawContentUpTo(double max_size) {
    return DrawContent(
        DrawChance(0.05) ? 0 : std::llround(sampler_.DrawLogUniform(max_size / 30, max_size)));
  }

  ScriptedShard DrawShard(uint64_t replica_count, double max_reply_bytes, Duration max_handler_time,
                          double irregular_share) {
    ScriptedShard shard{.reply = DrawContentUpTo(max_reply_bytes),
                        .handler_time = DrawDuration(10us, max_handler_time)};
    const HostId first_host = DrawHost();
    for (uint64_t index = 0;
         index < std::min<uint64_t>(replica_count, scenario_.cluster.host_count); ++index) {
      shard.replicas.push_back((first_host + index) % scenario_.cluster.host_count);
    }
    using enum ScriptedShard::Behavior;
    if (DrawChance(0.5)) shard.behavior = DrawChance(0.7) ? kVariesBytes : kVariesSize;
    if (DrawChance(irregular_share)) {
      shard.behavior =
          std::array{kFirstReplicaFails, kFirstReplicaStalls, kFails}[sampler_.DrawIndex(5) / 2];
    }
    return shard;
  }

  void DrawGather() {
    ScriptedGather gather{.caller = DrawHost(),
                          .start = DrawStartNearFault(),
                          .timeout = DrawTimeout(),
                          .weight = static_cast<uint32_t>(1 + sampler_.DrawIndex(3))};
    // Some gathers compete with the one before them for their caller's port.
    if (!scenario_.gathers.empty() && DrawChance(0.3)) {
      gather.caller = scenario_.gathers.back().caller;
      gather.start = scenario_.gathers.back().start + DrawDuration(10us, 20ms);
    }
    const uint64_t shard_count = 1 + sampler_.DrawIndex(DrawChance(0.25) ? 100 : 12);
    const uint64_t replica_count = DrawChance(0.4) ? 1 : 2 + sampler_.DrawIndex(2);
    const auto width = static_cast<double>(shard_count);
    const double max_request_bytes = DrawChance(0.15) ? 3e5 / width : 1000;
    const double max_reply_bytes =
        DrawChance(0.3) ? sampler_.DrawLogUniform(1e5, 3e6) / width : 3000;
    const Duration max_handler_time = DrawChance(0.3) ? gather.timeout * 6 / 5 : 2ms;
    const double irregular_share = DrawChance(0.3) ? 1 / width : 0;
    for (uint64_t count = DrawChance(0.3) ? shard_count : 1; count > 0; --count) {
      gather.requests.push_back(DrawContentUpTo(max_request_bytes));
    }
    while (gather.shards.size() < shard_count) {
      gather.shards.push_back(
          DrawShard(replica_count, max_reply_bytes, max_handler_time, irregular_share));
    }
    if (DrawChance(0.15)) gather.min_reply_count = 1 + sampler_.DrawIndex(shard_count);
    if (DrawChance(0.15)) gather.cancel_delay = DrawDuration(10us, gather.timeout);
    scenario_.gathers.push_back(std::move(gather));
  }

  // In a quarter of the scenarios, every host keeps unlimited workers. It has its own sampler, so
  // that the rest of a seed's scenario does not depend on it.
  void DrawWorkers() {
    Sampler sampler(HashValues(scenario_.cluster.seed, scenario_.gathers.size()));
    for (ScriptedGather& gather : scenario_.gathers) {
      if (sampler.DrawIndex(4) != 0) continue;
      gather.required_reply_count = 1 + sampler.DrawIndex(gather.shards.size());
    }
    if (sampler.DrawIndex(4) == 0) return;
    for (size_t host = 0; host < scenario_.cluster.host_count; ++host) {
      const uint64_t registration_count = 1 + sampler.DrawIndex(3);
      for (uint64_t index = 0; index < registration_count; ++index) {
        ScriptedRegistration registration{.host = static_cast<HostId>(host), .options = {}};
        const bool states_concurrency = sampler.DrawIndex(3) == 0;
        (states_concurrency ? registration.options.concurrency
                            : registration.options.thread_count) = 1 + sampler.DrawIndex(3);
        registration.defers_answers = !states_concurrency && sampler.DrawIndex(4) == 0;
        if (index > 0 && sampler.DrawIndex(2) == 0) {
          registration.lifetime = ToDuration(sampler.DrawUniform(0, 2));
        }
        scenario_.registrations.push_back(registration);
      }
    }
  }

  // A small reply from every host. Handlers are not preempted, so earlier gathers can occupy every
  // worker until their deadlines. The gather therefore runs twice: at once with its own workers,
  // and after those deadlines with the shared ones, all of which must be free again.
  void AddRecoveryGather() {
    ScriptedGather gather{.caller = DrawHost(),
                          .start = scenario_.last_heal + kRecoveryTime,
                          .timeout = 900ms,
                          .weight = kMaxWeight,
                          .must_complete = !HasSmallTables(),
                          .has_own_workers = true,
                          .requests = {DrawContent(200)}};
    for (size_t host = 0; host < scenario_.cluster.host_count; ++host) {
      gather.shards.push_back(
          {.replicas = {static_cast<HostId>(host)}, .reply = DrawContent(2000)});
    }
    scenario_.gathers.push_back(gather);
    gather.has_own_workers = false;
    gather.start += kArrivalPeriod + kMaxDrawnTimeout;
    scenario_.gathers.push_back(std::move(gather));
  }

  [[nodiscard]] bool HasSmallTables() const {
    return scenario_.cluster.node.max_coflow_count < NodeOptions{}.max_coflow_count;
  }

  void AddMembershipPhase() {
    const Duration earlier_audit_time = scenario_.audit_time;
    ScriptedCoflow last_coflow = std::move(scenario_.scripted_coflows.back());
    scenario_.scripted_coflows.pop_back();
    for (const ProgressCheck& check : DrawMembershipPhase(scenario_, sampler_)) {
      if (!HasSmallTables())
        AddAllToAllCoflow(check.time, Scenario::kProgressCheckTimeout, check.hosts);
    }
    last_coflow.start += scenario_.audit_time - earlier_audit_time;
    scenario_.scripted_coflows.push_back(std::move(last_coflow));
  }

  void AddRecoveryCoflow(Duration start, Duration timeout) {
    std::vector<HostId> hosts(scenario_.cluster.host_count);
    std::iota(hosts.begin(), hosts.end(), 0);
    AddAllToAllCoflow(start, timeout, hosts);
  }

  // A small flow between every pair of `hosts`.
  void AddAllToAllCoflow(Duration start, Duration timeout, const std::vector<HostId>& hosts) {
    ScriptedCoflow& coflow = AddScriptedCoflow(start, timeout);
    coflow.must_complete = true;
    coflow.options.weight = kMaxWeight;
    coflow.lead = hosts[sampler_.DrawIndex(hosts.size())];
    coflow.steps.push_back({.action = Action::kOpen, .host = coflow.lead});
    for (const HostId receiver : hosts) {
      coflow.steps.push_back({.action = Action::kRead, .host = receiver});
      for (const HostId sender : hosts) {
        const FlowId id = coflow.options.flows.size();
        coflow.options.flows.push_back({id, receiver, sender});
        coflow.steps.push_back({Action::kSend, sender, 0s, id, DrawContent(2000)});
      }
    }
  }

  uint64_t seed_;
  Sampler sampler_;
  Scenario scenario_;
};

void ReplaceFaultsWithPowerLosses(Scenario& scenario, Sampler& sampler) {
  scenario.cluster.disk.sync_latency = 10ms;
  scenario.faults.clear();
  for (Duration period{}; period < kArrivalPeriod; period += 300ms) {
    const Duration start = period + 1ms * sampler.DrawIndex(250);
    for (size_t host = 0; host < scenario.cluster.host_count; ++host) {
      const Duration duration = 1ms * (1 + sampler.DrawIndex(40));
      scenario.faults.push_back(
          {FaultKind::kPowerLoss, start, duration, {static_cast<HostId>(host)}});
    }
  }
  scenario.last_heal = kArrivalPeriod;
  const auto delay_recovery = [](auto& script) {
    if (script.must_complete) script.start = std::max(script.start, kArrivalPeriod + kRecoveryTime);
  };
  std::ranges::for_each(scenario.scripted_coflows, delay_recovery);
  std::ranges::for_each(scenario.gathers, delay_recovery);
}

// Each crash, pause or disk fault becomes a disk loss. Half of the hosts also lose their disks
// together, and the audit follows at once or up to a copy_retention later.
void AddDiskLosses(Scenario& scenario, Sampler& sampler) {
  using enum FaultKind;
  for (Fault& fault : scenario.faults) {
    if (fault.kind <= kPause || fault.kind == kSlowDisk || fault.kind == kFullDisk) {
      fault.kind = sampler.DrawIndex(2) == 0 ? kEmptyDisk : kOldDisk;
    }
  }
  const Duration end = scenario.audit_time - 1us;
  for (size_t host = 0; host < scenario.cluster.host_count; ++host) {
    if (sampler.DrawIndex(2) == 0) continue;
    const FaultKind kind = sampler.DrawIndex(2) == 0 ? kEmptyDisk : kOldDisk;
    const Duration start =
        kind == kOldDisk ? Duration(sampler.DrawIndex(kArrivalPeriod.count())) : end - 1us;
    scenario.faults.push_back({kind, start, end - start, {static_cast<HostId>(host)}});
  }
  const Duration delay = sampler.DrawIndex(2) == 0
                             ? 0s
                             : ToDuration(sampler.DrawLogUniform(
                                   0.1, 1.5 * ToSeconds(scenario.cluster.node.copy_retention)));
  scenario.audit_time += delay;
  scenario.scripted_coflows.back().start += delay;
  // The coflow that follows the first phase may precede a remedy, so a copy of it follows that.
  std::vector<ScriptedCoflow>& coflows = scenario.scripted_coflows;
  ScriptedCoflow later_coflow = *(coflows.end() - 2);
  later_coflow.start = scenario.last_heal + kRemedyTime;
  coflows.insert(coflows.end() - 1, std::move(later_coflow));
}

// As in every schedule, a host has one fault at a time. Those of its rack take precedence.
void ExtendFaultsToDomains(Scenario& scenario, Sampler& sampler) {
  const std::vector<HostLabels>& labels = scenario.cluster.labels;
  std::vector<Fault> faults;
  const auto add_fault = [&](const Fault& fault) {
    const auto collides = [&](const Fault& other) {
      return !IsPartition(other.kind) && other.start <= fault.start + fault.duration &&
             fault.start <= other.start + other.duration &&
             std::ranges::find_first_of(fault.hosts, other.hosts) != fault.hosts.end() &&
             // A snapshot disturbs nothing, however long ago it was taken.
             !(fault.kind == FaultKind::kOldDisk &&
               other.start + other.duration < fault.start + fault.duration) &&
             !(other.kind == FaultKind::kOldDisk &&
               fault.start + fault.duration < other.start + other.duration);
    };
    if (IsPartition(fault.kind) || std::ranges::none_of(faults, collides)) faults.push_back(fault);
  };
  std::stable_partition(scenario.faults.begin(), scenario.faults.end(),
                        [](const Fault& fault) { return LosesDisk(fault.kind); });
  for (Fault& fault : scenario.faults) {
    const HostId host = fault.hosts.front();
    if (IsPartition(fault.kind) && sampler.DrawIndex(2) == 0)
      fault.hosts = ListDomainHosts(labels, &HostLabels::zone, host);
    if (!LosesDisk(fault.kind) &&
        (fault.kind != FaultKind::kPowerLoss || sampler.DrawIndex(2) == 0)) {
      add_fault(fault);
      continue;
    }
    for (const HostId rack_host : ListDomainHosts(labels, &HostLabels::rack, host))
      add_fault({fault.kind, fault.start, fault.duration, {rack_host}});
  }
  scenario.faults = std::move(faults);
}

// An undeclared rollback among several disk faults is beyond the fault model, so few seeds have it.
void DrawRestoresAndOperator(Scenario& scenario, Sampler& sampler) {
  const bool has_undeclared_rollbacks = scenario.fault_mix == FaultMix::kManyDisks
                                            ? sampler.DrawIndex(5) == 0
                                            : scenario.fault_mix != FaultMix::kRackLoss;
  for (Fault& fault : scenario.faults)
    fault.restore_kind = DrawRestoreKind(sampler, has_undeclared_rollbacks);
  // An early `recover` quarantines flows, which would excuse failed reads.
  scenario.has_early_operator =
      scenario.fault_mix != FaultMix::kRackLoss && sampler.DrawIndex(4) == 0;
}

}  // namespace

// The snapshot that an old disk begins with disturbs nothing.
bool Scenario::HasFaultBetween(Time start_time, Time end_time) const {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    const Time heal_time(fault.start + fault.duration);
    return (DisruptsAtBegin(fault.kind) ? Time(fault.start) : heal_time) <= end_time &&
           start_time <= heal_time;
  });
}

Scenario GenerateScenario(uint64_t seed, FaultMix fault_mix) {
  Scenario scenario = ScenarioGenerator(seed, fault_mix).Generate();
  Sampler sampler(seed);
  if (fault_mix == FaultMix::kPowerLoss) ReplaceFaultsWithPowerLosses(scenario, sampler);
  if (fault_mix == FaultMix::kManyDisks) AddDiskLosses(scenario, sampler);
  if (fault_mix == FaultMix::kRackLoss) ExtendFaultsToDomains(scenario, sampler);
  DrawRestoresAndOperator(scenario, sampler);
  AddJobFaults(scenario, seed);
  return scenario;
}

}  // namespace coflow
