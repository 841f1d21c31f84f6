#include "runtime/seed_monitor.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/process.h"

namespace coflow {
namespace {

constexpr Duration kFirstSeedInterval = std::chrono::milliseconds(50);
constexpr Duration kMinSeedInterval = std::chrono::seconds(10);
constexpr Duration kSeedIntervalPerHost = std::chrono::milliseconds(100);
constexpr Duration kSeedQueryTimeout = std::chrono::milliseconds(100);

}  // namespace

struct SeedMonitor::State {
  void Run(Duration interval) {
    pthread_setname_np(pthread_self(), "coflow-seeds");
    std::unique_lock lock(mutex);
    while (!stop_request.wait_for(lock, interval, [this] { return !on_response; })) {
      SeedQuery current_query = query;
      lock.unlock();
      if (interval >= kMinSeedInterval) current_query.max_address_count = 1;
      // A name that does not resolve now may do so later.
      const Result<SeedQueryResult> result = GenerateBootId().and_then([&](BootId boot_id) {
        current_query.boot_id = boot_id;
        return QuerySeeds(current_query);
      });
      lock.lock();
      for (const SeedResponse& response : result.value_or(SeedQueryResult()).responses) {
        if (on_response) on_response(response);
      }
      interval =
          std::min(2 * interval, std::max(kMinSeedInterval, host_count * kSeedIntervalPerHost));
    }
  }

  std::mutex mutex;
  std::condition_variable stop_request;
  SeedQuery query;
  int64_t host_count = 0;
  std::function<void(const SeedResponse&)> on_response;  // Empty once the monitor is destroyed.
};

SeedMonitor::SeedMonitor(SeedQuery query, bool is_seed,
                         std::function<void(const SeedResponse&)> on_response)
    : state_(std::make_shared<State>()) {
  query.bind_address = query.bind_address.WithPort(0);
  query.request = {};
  query.timeout = kSeedQueryTimeout;
  state_->query = std::move(query);
  state_->on_response = std::move(on_response);
  std::thread(&State::Run, state_, is_seed ? kFirstSeedInterval : kMinSeedInterval).detach();
}

SeedMonitor::~SeedMonitor() {
  const std::lock_guard lock(state_->mutex);
  state_->on_response = nullptr;
  state_->stop_request.notify_one();
}

void SeedMonitor::SetKeyring(Keyring keyring) {
  const std::lock_guard lock(state_->mutex);
  state_->query.keyring = std::move(keyring);
}

void SeedMonitor::SetHostCount(size_t host_count) {
  const std::lock_guard lock(state_->mutex);
  state_->host_count = static_cast<int64_t>(host_count);
}

}  // namespace coflow
