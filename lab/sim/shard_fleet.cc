#include "sim/shard_fleet.h"

#include <fmt/format.h>

namespace coflow {
namespace {

using namespace std::chrono_literals;

// A step whose host is down ends after this time.
constexpr Duration kFleetStepTimeout = 2500ms;
// From a weight of 0 to the stop of a version: the time for both phases of a query.
constexpr Duration kVersionDrainTime = 500ms;
constexpr Duration kMaxShardHandlerTime = 2ms;
constexpr size_t kMaxLiveVersionCount = 3;

}  // namespace

void AnswerWithText(SimulatedHost& host, const ServiceCall& call, std::string_view text) {
  if (!host.IsClientRunning()) return;
  const Bytes bytes = std::as_bytes(std::span(text));
  host.Submit(AnswerRequest{call.call_id, host.GetLocalTime(), ComputeChecksum(bytes),
                            MemoryPayload::Copy(bytes), host.GetLocalTime()},
              nullptr);
}

ShardFleet::ShardFleet(SimulatedCluster& cluster, std::vector<uint64_t> shard_ids,
                       size_t max_padding, Violations& violations)
    : cluster_(cluster),
      shard_ids_(std::move(shard_ids)),
      max_padding_(max_padding),
      violations_(violations),
      sampler_(HashValues(cluster.GetOptions().seed, 2)) {
  // Some fleets introduce versions only with their second deployment.
  PlanDeployment(sampler_.DrawIndex(4) == 0 ? "" : "v1", kDefaultVersionWeight);
  RunNextStep();
}

void ShardFleet::StartChanges(Time end_time) {
  end_time_ = end_time;
  RecordStableShards();
  if (!is_changing_) RunNextStep();
}

void ShardFleet::RecordStableShards() {
  for (Process& process : processes_) {
    if (!process.is_unreliable && process.request_id != 0) process.stable_ids = process.shard_ids;
  }
}

bool ShardFleet::HasStableReplica(uint64_t shard_id, std::string_view version) const {
  // A gather that has found no registration reports "".
  const bool accepts_any_version = version.empty() && !processes_.front().version.empty();
  return std::ranges::any_of(processes_, [&](const Process& process) {
    return (accepts_any_version || process.version == version) &&
           process.stable_ids.contains(shard_id);
  });
}

void ShardFleet::RunNextStep() {
  ++step_number_;
  while (steps_.empty() && cluster_.GetTime() < end_time_) PlanChange();
  is_changing_ = !steps_.empty();
  if (!is_changing_) return;
  const std::function<void()> step = std::move(steps_.front());
  steps_.pop_front();
  step();
}

void ShardFleet::FinishStepAfter(Duration delay) {
  cluster_.GetQueue().Schedule(cluster_.GetTime() + delay, [this, number = step_number_] {
    if (number == step_number_) RunNextStep();
  });
}

void ShardFleet::Publish(Process& process) {
  std::erase_if(process.stable_ids, [&](uint64_t id) { return !process.shard_ids.contains(id); });
  SimulatedHost& host = cluster_.GetHost(process.host);
  if (!host.IsClientRunning() || (process.request_id == 0 && process.shard_ids.empty()))
    return FinishStepAfter(1ms);
  FinishStepAfter(kFleetStepTimeout);
  const auto load_shards = [&process] {
    for (const uint64_t id : process.shard_ids) process.loaded_shards.emplace(id, process.version);
  };
  load_shards();
  ++process.unconfirmed_count;
  auto handle_reply = [this, &process, load_shards, number = step_number_](const NodeReply& reply) {
    if (const auto* call = std::get_if<ServiceCall>(&reply)) HandleCall(process, *call);
    if (const auto* error = std::get_if<Error>(&reply))
      violations_.Add("shards/refused-registration", error->message);
    if (!std::holds_alternative<Done>(reply)) return;
    if (--process.unconfirmed_count == 0) {
      process.loaded_shards.clear();
      load_shards();
    }
    if (number == step_number_) FinishStepAfter({});
  };
  std::vector ids(process.shard_ids.begin(), process.shard_ids.end());
  if (process.request_id != 0) {
    host.Submit(ServiceUpdateRequest{process.request_id, {ids, process.version, process.weight}},
                handle_reply);
    return;
  }
  const ServeOptions options{
      .concurrency = 64, .shard_ids = ids, .version = process.version, .weight = process.weight};
  process.request_id = host.Submit(ServeRequest{kService, options}, handle_reply);
}

void ShardFleet::HandleCall(const Process& process, const ServiceCall& call) {
  std::string text = fmt::format("{}@{}", call.shard_id.value_or(0), call.version);
  if (!call.shard_id || !process.loaded_shards.contains({*call.shard_id, call.version})) {
    violations_.Add("shards/wrong-process",
                    fmt::format("a process on host {} got a call for {}", process.host, text));
  }
  text = fmt::format("{}:{}", call.coflow_id, text);
  text.append(sampler_.DrawIndex(max_padding_ + 1), ' ');
  const Duration handler_time(sampler_.DrawIndex(kMaxShardHandlerTime.count()));
  cluster_.GetQueue().Schedule(
      cluster_.GetTime() + handler_time,
      [&host = cluster_.GetHost(process.host), call, text] { AnswerWithText(host, call, text); });
}

void ShardFleet::HandleClientStop(HostId host) {
  for (Process& process : processes_) {
    if (process.host != host) continue;
    process.request_id = 0;
    process.unconfirmed_count = 0;
    process.stable_ids.clear();
    process.loaded_shards.clear();
  }
}

// The registrations of a restarted job are steps of their own, so that they end no other.
void ShardFleet::HandleClientStart(HostId host) {
  for (Process& process : processes_) {
    if (process.host != host || process.request_id != 0) continue;
    const uint64_t number = std::exchange(step_number_, 0);
    Publish(process);
    step_number_ = number;
  }
}

std::vector<ShardFleet::Process*> ShardFleet::ListProcesses(const std::string& version) {
  std::vector<Process*> list;
  for (Process& process : processes_) {
    if (process.version == version && !process.is_unreliable) list.push_back(&process);
  }
  return list;
}

std::set<uint64_t> ShardFleet::DrawShards() {
  std::set<uint64_t> ids;
  for (uint64_t count = 1 + sampler_.DrawIndex(4); count > 0; --count)
    ids.insert(shard_ids_[sampler_.DrawIndex(shard_ids_.size())]);
  return ids;
}

void ShardFleet::PlanChange() {
  const uint64_t choice = sampler_.DrawIndex(20);
  const std::string version = versions_[sampler_.DrawIndex(versions_.size())];
  if (choice < 2 && versions_.size() < kMaxLiveVersionCount) {
    PlanDeployment(fmt::format("v{}", ++last_version_number_), choice == 0 ? 5 : 100);
  } else if (choice == 2 && versions_.size() > 1) {
    PlanRetirement(version);
  } else if (choice < 6) {
    PlanWeight(version, 1 + sampler_.DrawIndex(200));
  } else if (choice < 11) {
    PlanUnreliableChange();
  } else {
    PlanMove();
  }
  steps_.emplace_back([this] { FinishStepAfter(Duration(sampler_.DrawIndex(50'000'000))); });
}

void ShardFleet::PlanMove() {
  const std::vector<Process*> list = ListProcesses(versions_[sampler_.DrawIndex(versions_.size())]);
  Process& source = *list[sampler_.DrawIndex(list.size())];
  Process& target = *list[sampler_.DrawIndex(list.size())];
  if (&source == &target || source.shard_ids.empty()) return;
  const uint64_t id = *source.shard_ids.begin();
  steps_.emplace_back([this, &target, id] {
    target.shard_ids.insert(id);
    Publish(target);
  });
  steps_.emplace_back([this, &source, id] {
    source.shard_ids.erase(id);
    Publish(source);
  });
}

void ShardFleet::PlanDeployment(const std::string& version, uint32_t weight) {
  versions_.push_back(version);
  for (uint64_t replica_count = 1 + sampler_.DrawIndex(3); replica_count > 0; --replica_count) {
    const size_t group_size = 1 + sampler_.DrawIndex(shard_ids_.size() / 2) + shard_ids_.size() / 8;
    for (std::span rest(shard_ids_); !rest.empty();) {
      const std::span group = rest.first(std::min(group_size, rest.size()));
      rest = rest.subspan(group.size());
      steps_.emplace_back([this, group, version, weight] {
        Publish(processes_.emplace_back(
            Process{DrawHost(), {group.begin(), group.end()}, version, weight}));
      });
    }
  }
}

void ShardFleet::PlanWeight(const std::string& version, uint32_t weight) {
  for (Process* process : ListProcesses(version)) {
    steps_.emplace_back([this, process, weight] {
      process->weight = weight;
      Publish(*process);
    });
  }
}

void ShardFleet::PlanRetirement(const std::string& version) {
  std::erase(versions_, version);
  PlanWeight(version, 0);
  steps_.emplace_back([this] { FinishStepAfter(kVersionDrainTime); });
  for (Process* process : ListProcesses(version)) {
    steps_.emplace_back([this, process] {
      process->shard_ids.clear();
      Publish(*process);
    });
  }
}

void ShardFleet::PlanUnreliableChange() {
  steps_.emplace_back([this] {
    const HostId host = DrawHost();
    const auto found = std::ranges::find_if(processes_, [&](const Process& process) {
      return process.is_unreliable && process.host == host;
    });
    Process& process =
        found != processes_.end()
            ? *found
            : processes_.emplace_back(Process{.host = host, .weight = 0, .is_unreliable = true});
    const size_t index = sampler_.DrawIndex(versions_.size() + 1);
    process.version = index < versions_.size() ? versions_[index] : "incomplete";
    process.shard_ids = DrawShards();
    Publish(process);
  });
}

}  // namespace coflow
