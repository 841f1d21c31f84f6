#include "grpc_bridge/backend_pool.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

namespace coflow {
namespace {

constexpr Duration kBackendReconnectInterval = std::chrono::milliseconds(100);
constexpr std::chrono::milliseconds kBackendAckCheckInterval(1000);
constexpr int kMaxBackendAttemptCount = 4;
constexpr Duration kBackendConnectTimeout = std::chrono::seconds(2);

bool WatchDescriptor(const ipc::Descriptor& epoll, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  return epoll_ctl(epoll.Get(), operation, descriptor, &event) == 0;
}

BackendResult MakeUnreachableResult() {
  return {.status = {grpc::UNAVAILABLE, "the shard's bridge cannot connect to its --backend"},
          .is_unprocessed = true};
}

}  // namespace

Result<std::unique_ptr<BackendPool>> BackendPool::Create(BackendTarget target) {
  ipc::Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  ipc::Descriptor stop_event(eventfd(0, EFD_CLOEXEC));
  ipc::Descriptor state_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!epoll.IsOpen() || !stop_event.IsOpen() || !state_event.IsOpen() ||
      !WatchDescriptor(epoll, EPOLL_CTL_ADD, stop_event.Get(), EPOLLIN))
    return ipc::MakeSystemError(errno, "cannot create an event loop");
  return std::make_unique<BackendPool>(std::move(target), std::move(epoll), std::move(stop_event),
                                       std::move(state_event));
}

BackendPool::BackendPool(BackendTarget target, ipc::Descriptor epoll, ipc::Descriptor stop_event,
                         ipc::Descriptor state_event)
    : target_(std::move(target)),
      epoll_(std::move(epoll)),
      stop_event_(std::move(stop_event)),
      state_event_(std::move(state_event)),
      reader_([this] { RunReader(); }),
      connector_([this] { RunConnector(); }) {}

BackendPool::~BackendPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  connection_needed_.notify_one();
  ipc::SignalEvent(stop_event_.Get());
  connector_.join();
  reader_.join();
}

void BackendPool::StartCall(std::shared_ptr<Call> call) {
  std::unique_lock lock(mutex_);
  waiting_calls_.push_back(std::move(call));
  DispatchCalls(std::move(lock));
}

void BackendPool::CancelCall(const std::shared_ptr<Call>& call) {
  const grpc::Status status(grpc::CANCELLED, "the call was cancelled");
  std::unique_lock lock(mutex_);
  const auto slot =
      std::ranges::find_if(slots_, [&](const auto& entry) { return entry.second.call == call; });
  if (slot != slots_.end()) {
    slot->second.connection->CancelCall(status);
    UpdateSlot(slot->first);
  } else if (std::erase(waiting_calls_, call) > 0) {
    results_.emplace_back(call, BackendResult{status});
  }
  DispatchCalls(std::move(lock));
}

uint64_t BackendPool::AdvanceGeneration() {
  std::unique_lock lock(mutex_);
  const uint64_t generation = ++generation_;
  DispatchCalls(std::move(lock));
  return generation;
}

void BackendPool::ExpireCalls() {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  for (auto position = slots_.begin(); position != slots_.end();) {
    const auto& [socket, slot] = *position++;
    if (!slot.call || now < slot.call->request.deadline) continue;
    slot.connection->CancelCall({grpc::DEADLINE_EXCEEDED, "the call's deadline has passed"});
    UpdateSlot(socket);
  }
  DispatchCalls(std::move(lock));
}

bool BackendPool::HasUsableConnection() const {
  return std::ranges::any_of(
      slots_, [](const auto& entry) { return entry.second.connection->AcceptsCalls(); });
}

void BackendPool::AddConnection(std::unique_ptr<BackendConnection> connection) {
  const int socket = connection->GetSocket();
  if (!WatchDescriptor(epoll_, EPOLL_CTL_ADD, socket, EPOLLIN)) return;
  slots_[socket].connection = std::move(connection);
  idle_sockets_.push_back(socket);
}

void BackendPool::UpdateSlot(int socket) {
  Slot& slot = slots_.at(socket);
  BackendConnection& connection = *slot.connection;
  if (std::optional<BackendResult> result = connection.TakeResult()) {
    std::shared_ptr<Call> call = std::exchange(slot.call, nullptr);
    idle_sockets_.push_back(socket);
    if (result->is_unprocessed && call->attempt_count < kMaxBackendAttemptCount) {
      waiting_calls_.push_front(std::move(call));
    } else {
      results_.emplace_back(std::move(call), std::move(*result));
    }
  }
  if (!connection.AcceptsCalls()) connection_needed_.notify_one();
  if (!connection.AcceptsCalls() && !slot.call) {
    std::erase(idle_sockets_, socket);
    slots_.erase(socket);
  } else if (std::exchange(slot.has_write_interest, connection.HasOutput()) !=
             connection.HasOutput()) {
    WatchDescriptor(epoll_, EPOLL_CTL_MOD, socket,
                    connection.HasOutput() ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

void BackendPool::DispatchCalls(std::unique_lock<std::mutex> lock) {
  std::erase_if(waiting_calls_, [&](const std::shared_ptr<Call>& call) {
    const bool is_refused = state_ == BackendState::kUnreachable || call->generation != generation_;
    if (is_refused) results_.emplace_back(call, MakeUnreachableResult());
    return is_refused;
  });
  while (!waiting_calls_.empty() && !idle_sockets_.empty()) {
    const int socket = idle_sockets_.back();
    idle_sockets_.pop_back();
    Slot& slot = slots_.at(socket);
    slot.call = std::move(waiting_calls_.front());
    waiting_calls_.pop_front();
    ++slot.call->attempt_count;
    slot.connection->StartCall(slot.call->request);
    UpdateSlot(socket);
  }
  if (!waiting_calls_.empty()) connection_needed_.notify_one();
  auto results = std::exchange(results_, {});
  lock.unlock();
  for (auto& [call, result] : results) call->on_result(std::move(result));
}

void BackendPool::RunReader() {
  std::array<epoll_event, 64> events;
  for (Time check_time;;) {
    const int event_count =
        epoll_wait(epoll_.Get(), events.data(), events.size(), kBackendAckCheckInterval.count());
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    if (const Time now = Clock::now(); now >= check_time) {
      check_time = now + kBackendAckCheckInterval;
      for (const auto& [socket, slot] : slots_) {
        AbortIfUnacknowledged(socket);
        has_silent_connection_ = has_silent_connection_ || IsConnectionSilent(socket);
      }
      if (has_silent_connection_) connection_needed_.notify_one();
    }
    for (int index = 0; index < event_count; ++index) {
      const auto slot = slots_.find(events[index].data.fd);
      if (slot == slots_.end()) continue;
      slot->second.connection->HandleSocketEvents();
      UpdateSlot(slot->first);
    }
    DispatchCalls(std::move(lock));
  }
}

// Attempts follow each other at once only while they succeed and calls wait. An attempt also shows
// whether the server of a silent connection is lost.
void BackendPool::RunConnector() {
  bool has_failed = false;
  for (Time retry_time;;) {
    std::unique_lock lock(mutex_);
    const auto needs_connection = [&] { return !waiting_calls_.empty() || !HasUsableConnection(); };
    connection_needed_.wait(
        lock, [&] { return is_stopping_ || has_silent_connection_ || needs_connection(); });
    connection_needed_.wait_until(
        lock, retry_time, [&] { return is_stopping_ || (!has_failed && !waiting_calls_.empty()); });
    if (is_stopping_) return;
    const bool is_only_probe = std::exchange(has_silent_connection_, false) && !needs_connection();
    lock.unlock();
    const Time deadline = Clock::now() + kBackendConnectTimeout;
    bool is_host_reachable = false;
    auto connection = target_.Connect(deadline).and_then([&](ipc::Descriptor socket) {
      is_host_reachable = true;
      return BackendConnection::Open(std::move(socket), target_.GetAuthority(), deadline);
    });
    has_failed = !connection;
    retry_time = Clock::now() + kBackendReconnectInterval;
    lock.lock();
    // The kernel of a paused server still accepts connections, and its calls may yet succeed.
    bool has_aborted = false;
    for (const auto& [socket, slot] : slots_) {
      const bool is_useless = !is_host_reachable || (connection && !slot.call);
      if (!is_useless || !IsConnectionSilent(socket)) continue;
      AbortConnection(socket);
      has_aborted = true;
    }
    if (connection && (!is_only_probe || has_aborted)) AddConnection(std::move(*connection));
    const auto state =
        HasUsableConnection() ? BackendState::kReachable : BackendState::kUnreachable;
    if (state_.exchange(state) != state) ipc::SignalEvent(state_event_.Get());
    DispatchCalls(std::move(lock));
  }
}

}  // namespace coflow
