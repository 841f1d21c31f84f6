#include "core/replication/log_writer.h"

namespace coflow {

LogWriter::LogWriter(NodeServices& services, Store& store)
    : services_(services),
      store_(store),
      sync_timer_(services.timers, [this] { WaitUntilDurable(0s, [] {}); }) {}

void LogWriter::WaitUntilDurable(std::optional<Duration> sync_delay,
                                 std::function<void()> callback) {
  std::optional<LatencyEstimate::Sample> sample;
  if (sync_delay && store_.GetDurableSequence() < store_.GetAppendedSequence()) {
    if (*sync_delay > 0s) {
      sync_timer_.SetIfEarlier(services_.now + *sync_delay);
    } else {
      sync_timer_.Stop();
      store_.RequestSync();
      // An earlier record may be in a sync that has already started, and would end too soon.
      if (append_time_ == services_.now) sample = sync_latency_.StartSample(services_.now);
    }
  }
  waiters_.push_back({store_.GetAppendedSequence(), sample, std::move(callback)});
}

bool LogWriter::RunCallbacks() {
  bool has_run = false;
  while (!waiters_.empty() && waiters_.front().sequence <= store_.GetDurableSequence()) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (waiter.sample) AddSyncSample(*waiter.sample);
    waiter.callback();
    has_run = true;
  }
  return has_run;
}

void LogWriter::AddSyncSample(const LatencyEstimate::Sample& sample) {
  const Duration latency = services_.now - sample.start_time;
  sync_latency_.FinishSample(sample, services_.now);
  // The minimum rises slowly, to follow a device that has become slower.
  min_sync_latency_ = std::min(latency, min_sync_latency_ + min_sync_latency_ / 1024);
  max_queueing_time_ = std::max(max_queueing_time_, latency - 2 * min_sync_latency_);
}

Result<PayloadRef> LoadPayload(const PayloadRef& payload) {
  auto copy = MemoryPayload::Allocate(payload ? payload->GetSize() : 0);
  if (!payload) return copy;
  constexpr int kMaxAttemptCount = 4;
  Result<> result = payload->Read(0, copy->GetMutableBytes());
  for (int count = 1; !result && count < kMaxAttemptCount; ++count)
    result = payload->Read(0, copy->GetMutableBytes());
  return result.map([&] { return PayloadRef(copy); });
}

}  // namespace coflow
