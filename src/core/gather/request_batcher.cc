#include "core/gather/request_batcher.h"

#include "core/gather/gather_tuning.h"
#include "core/hash_order.h"

namespace coflow {

namespace {

// It does not depend on the order of the shards. A collision costs only a needless hold.
uint64_t ComputeHostSetKey(const ShardTable& table, uint32_t uid) {
  uint64_t key = table.GetServiceKey() + (uint64_t{uid} << 32);
  for (const Shard& shard : table.GetShards()) {
    const uint64_t position = GetHashPosition(shard.host) + 1;
    key += position * position * position;
  }
  return key;
}

}  // namespace

std::shared_ptr<RequestBatch> RequestBatcher::AddGather(Gather& gather, const ShardTable& table,
                                                        const BatchTerms& terms) {
  const GatherTuning::Batches& tuning = kGatherTuning.batches;
  const uint64_t key = ComputeHostSetKey(table, terms.uid);
  HostSet& hosts = host_sets_.try_emplace(key, *this).first->second;
  // The members of a batch all end with the last of them, and one host's replies arrive together.
  const Duration max_delay =
      terms.latency
          ? std::min(Scale(terms.deadline - services_.now - *terms.latency, tuning.max_slack_share),
                     tuning.max_delay)
          : Duration::zero();
  const PortWork work = terms.reply_work * table.GetSize();
  const auto has_room = [&](const RequestBatch& batch) {
    // The CPU's cost may have been measured without batches.
    const Duration time = batch.members.size() < tuning.min_cpu_limited_size
                              ? ingress_.GetCapacity().GetLinkTime(batch.work + work)
                              : ingress_.GetPortTime(batch.work + work);
    return time <= std::min(batch.max_port_time, max_delay) &&
           (batch.work + work).wire_bytes / table.GetSize() <=
               services_.options.port_buffer_bytes / 2;
  };
  if (hosts.open_batch && !has_room(*hosts.open_batch)) {
    ReleaseOpenBatch(hosts);
    hosts.open_batch = nullptr;
  }
  const bool is_new = !hosts.open_batch;
  if (is_new) {
    const HostId first_host = table.GetShards()[services_.random() % table.GetSize()].host;
    hosts.open_batch = std::make_shared<RequestBatch>(RequestBatch{key, first_host});
  }
  services_.metrics.gathers_batched += is_new ? 0 : 1;
  std::shared_ptr<RequestBatch> batch = hosts.open_batch;
  batch->members.push_back(&gather);
  ++batch->unanswered_count;
  batch->work += work;
  batch->max_port_time = std::min(batch->max_port_time, max_delay);
  const bool expects_more =
      std::exchange(hosts.arrival_time, services_.now) > services_.now - max_delay &&
      has_room(*batch);
  batch->release_time =
      std::min(batch->release_time, services_.now + (expects_more ? max_delay : 0s));
  hosts.latency = terms.latency.value_or(0s);
  if (is_new) batch->is_held = NeedsHold(hosts);
  if (batch->is_held) hosts.timer.Set(batch->release_time);
  return batch;
}

bool RequestBatcher::NeedsHold(const HostSet& hosts) const {
  return services_.now < hosts.open_batch->release_time && !hosts.unanswered_batches.empty() &&
         hosts.unanswered_batches.front()->start_time + hosts.latency < services_.now;
}

void RequestBatcher::UpdateHold(HostSet& hosts) {
  if (hosts.open_batch && !NeedsHold(hosts)) ReleaseOpenBatch(hosts);
}

void RequestBatcher::ReleaseOpenBatch(HostSet& hosts) {
  hosts.timer.Stop();
  if (std::exchange(hosts.open_batch->is_held, false))
    released_batches_.push_back(hosts.open_batch);
}

void RequestBatcher::RecordRequests(const std::shared_ptr<RequestBatch>& batch) {
  if (batch->start_time != kNever) return;
  batch->start_time = services_.now;
  HostSet& hosts = host_sets_.try_emplace(batch->host_set_key, *this).first->second;
  if (hosts.open_batch == batch) hosts.open_batch = nullptr;
  hosts.unanswered_batches.push_back(batch);
}

void RequestBatcher::RecordAnswer(RequestBatch& batch) {
  if (--batch.unanswered_count > 0) return;
  const auto found = host_sets_.find(batch.host_set_key);
  if (found == host_sets_.end()) return;
  HostSet& hosts = found->second;
  if (hosts.open_batch.get() == &batch) hosts.open_batch = nullptr;
  std::erase_if(hosts.unanswered_batches, [&](const auto& other) { return other.get() == &batch; });
  if (!hosts.open_batch && hosts.unanswered_batches.empty()) return host_sets_.erase(found);
  UpdateHold(hosts);
}

}  // namespace coflow
