#include "core/context.h"

namespace coflow {

namespace {

constexpr uint64_t kControlDatagramBytes = 130;

}  // namespace

Context::Context(NodeOptions node_options, Environment& node_environment, Store& node_store,
                 Policy& node_policy, Time start_time)
    : NodeServices(std::move(node_options), node_environment, start_time),
      store(node_store),
      policy(node_policy),
      rtt(*this),
      sync_timer_(timers, [this] { WaitUntilDurable(/*force_sync=*/true, [] {}); }) {}

// Away from the lead it takes two syncs in a row.
Duration Context::GetCompletionDelay(const CoflowSpec& spec) const {
  const Duration delay =
      spec.lead == options.host ? sync_latency : 2 * sync_latency + rtt.GetBase() / 2;
  return std::min(delay, spec.timeout / 8);
}

Duration Context::GetSharingDelay(const CoflowSpec& spec, HostId host) const {
  constexpr uint64_t kDelayPerPortTime = 48;
  return std::min<Duration>(
      ComputeWireTime(spec.flow_count * kControlDatagramBytes * kDelayPerPortTime,
                      GetLinkMbps(host)),
      kMaxSharingDelay);
}

Duration Context::GetAcknowledgementDelay(const CoflowSpec& spec, HostId receiver) const {
  const Duration timeout = std::min<Duration>(spec.timeout, 400ms);
  // The receiver of a wide coflow notices a lost Offer among the others, and solicits it.
  constexpr uint32_t kMinWideFanIn = 32;
  const Duration delay =
      spec.max_fan_in >= kMinWideFanIn ? kMaxSharingDelay : GetSharingDelay(spec, receiver);
  return std::clamp(delay, timeout / 8, timeout * 2 / 5);
}

void Context::WaitUntilDurable(bool force_sync, std::function<void()> callback) {
  if (force_sync) {
    sync_timer_.Stop();
    store.RequestSync();
  }
  durable_waiters_.push_back({store.GetAppendedSequence(),
                              force_sync ? std::optional(now) : std::nullopt, std::move(callback)});
}

// A coflow with many receivers needs a sync from each, which saturates storage that they share. So
// while syncs queue at the device, those with time to spare wait for one another. See
// journal/shared-disks.md.
void Context::SyncReceivedFlows(const CoflowSpec& spec, Time deadline,
                                std::function<void()> callback) {
  constexpr uint32_t kMinReceiverCount = 16;
  constexpr Duration kMinQueueingTime = 300us;
  constexpr int kDelayPerQueueingTime = 64;
  constexpr Duration kMaxDelay = 120ms;
  const Duration queueing_time = sync_latency - 2 * min_sync_latency_ - kMinQueueingTime;
  const Duration delay = std::min(
      {kDelayPerQueueingTime * queueing_time, (deadline - now) / 2 - 2 * sync_latency, kMaxDelay});
  const bool is_delayed =
      delay > sync_latency && spec.flow_count >= uint64_t{kMinReceiverCount} * spec.max_fan_in;
  if (is_delayed) sync_timer_.SetIfEarlier(now + AddJitter(delay));
  WaitUntilDurable(/*force_sync=*/!is_delayed, std::move(callback));
}

void Context::AddSyncSample(Duration latency) {
  sync_latency += (std::min<Duration>(latency, 4 * sync_latency + 100us) - sync_latency) / 8;
  // The minimum rises slowly, to follow a device that has become slower.
  min_sync_latency_ = std::min(latency, min_sync_latency_ + min_sync_latency_ / 1024);
}

bool Context::RunDurableCallbacks() {
  bool has_run = false;
  while (!durable_waiters_.empty() &&
         durable_waiters_.front().sequence <= store.GetDurableSequence()) {
    const DurableWaiter waiter = std::move(durable_waiters_.front());
    durable_waiters_.pop_front();
    if (waiter.sync_time) AddSyncSample(now - *waiter.sync_time);
    waiter.callback();
    has_run = true;
  }
  return has_run;
}

}  // namespace coflow
