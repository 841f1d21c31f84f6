#include "net/name_resolver.h"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/units.h"

namespace coflow {
namespace {

constexpr size_t kMaxResolverThreadCount = 16;
constexpr Duration kMinLookupInterval = std::chrono::seconds(2);
constexpr Duration kLookupWarningInterval = std::chrono::seconds(60);

}  // namespace

struct NameResolver::State {
  struct Name {
    Endpoint endpoint;
    Time next_lookup_time;  // kNever while a look-up is queued or running.
  };

  void RunLookups() {
    std::unique_lock lock(mutex);
    while (!queue.empty()) {
      const HostId host = queue.front();
      queue.pop_front();
      auto found = names.find(host);
      if (found == names.end()) continue;
      const Endpoint endpoint = found->second.endpoint;
      lock.unlock();
      const Result<std::vector<SocketAddress>> result =
          finds_all_addresses ? ResolveAllInFamily(endpoint, family)
                              : ResolveInFamily(endpoint, family).map([](SocketAddress address) {
                                  return std::vector{address};
                                });
      lock.lock();
      found = names.find(host);
      if (found == names.end() || found->second.endpoint != endpoint) continue;
      found->second.next_lookup_time = Clock::now() + kMinLookupInterval;
      if (result) {
        addresses[host] = *result;
        has_addresses = true;
      } else {
        LogWarning(result.error().message);
      }
    }
    --thread_count;
    thread_exit.notify_all();
  }

  void LogWarning(const std::string& message) {
    if (!log_warning || Clock::now() < next_warning_time) return;
    next_warning_time = Clock::now() + kLookupWarningInterval;
    log_warning(message);
  }

  int family = AF_INET;
  bool finds_all_addresses = false;
  std::atomic<bool> has_addresses = false;
  std::mutex mutex;
  std::condition_variable thread_exit;
  std::map<HostId, Name> names;
  std::deque<HostId> queue;
  std::map<HostId, std::vector<SocketAddress>> addresses;
  size_t thread_count = 0;
  std::function<void(std::string_view)> log_warning;
  Time next_warning_time;
};

NameResolver::NameResolver(const std::map<HostId, Endpoint>& names, int family,
                           std::function<void(std::string_view)> log_warning,
                           bool finds_all_addresses)
    : state_(std::make_shared<State>()) {
  state_->finds_all_addresses = finds_all_addresses;
  state_->family = family;
  state_->log_warning = std::move(log_warning);
  for (const auto& [host, endpoint] : names) state_->names[host].endpoint = endpoint;
  for (const auto& [host, endpoint] : names) Refresh(host);
}

NameResolver::~NameResolver() {
  const std::lock_guard lock(state_->mutex);
  state_->queue.clear();
  state_->log_warning = nullptr;
}

void NameResolver::SetName(HostId host, const std::optional<Endpoint>& name) {
  {
    const std::lock_guard lock(state_->mutex);
    const auto found = state_->names.find(host);
    if (found != state_->names.end() && found->second.endpoint == name) return;
    state_->names.erase(host);
    state_->addresses.erase(host);
    if (name) state_->names[host].endpoint = *name;
  }
  Refresh(host);
}

void NameResolver::Refresh(HostId host) {
  const std::lock_guard lock(state_->mutex);
  const auto found = state_->names.find(host);
  if (found == state_->names.end() || Clock::now() < found->second.next_lookup_time) return;
  if (state_->thread_count < kMaxResolverThreadCount) {
    try {
      std::thread(&State::RunLookups, state_).detach();
      ++state_->thread_count;
    } catch (const std::system_error& error) {
      return state_->LogWarning(std::string("cannot start a resolver thread: ") + error.what());
    }
  }
  found->second.next_lookup_time = kNever;
  state_->queue.push_back(host);
}

bool NameResolver::WaitUntilIdle(Duration timeout) {
  std::unique_lock lock(state_->mutex);
  return state_->thread_exit.wait_for(lock, timeout, [&] { return state_->thread_count == 0; });
}

std::map<HostId, SocketAddress> NameResolver::TakeAddresses() {
  std::map<HostId, SocketAddress> addresses;
  for (const auto& [host, list] : TakeAddressLists()) addresses[host] = list.front();
  return addresses;
}

std::map<HostId, std::vector<SocketAddress>> NameResolver::TakeAddressLists() {
  if (!state_->has_addresses) return {};
  const std::lock_guard lock(state_->mutex);
  state_->has_addresses = false;
  return std::exchange(state_->addresses, {});
}

}  // namespace coflow
