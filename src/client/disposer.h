#pragma once

#include <atomic>
#include <vector>

#include "base/requests.h"

namespace coflow {

// Hands finished requests back to a submitting thread, which frees them. In glibc, freeing another
// thread's memory takes the lock of that thread's arena, whose holder may be descheduled.
class RequestDisposer {
 public:
  // Only the loop's thread calls it. Past a limit, it frees `request` itself.
  void Add(ClientRequest request) {
    const auto* send = std::get_if<SendRequest>(&request);
    // The job can see when a borrowed payload or a file is released, so that must not wait.
    if (send != nullptr && dynamic_cast<const MemoryPayload*>(send->payload.get()) == nullptr)
      return;
    if (held_bytes_ <= kMaxHeldBytes) {
      held_bytes_ += GetHeldBytes(request);
      pending_.push_back(std::move(request));
    }
    if (state_ != State::kEmpty) return;
    offered_.swap(pending_);
    state_ = State::kOffered;
  }

  // Any other thread calls it.
  void FreeRequests() {
    State expected = State::kOffered;
    if (state_ != expected || !state_.compare_exchange_strong(expected, State::kTaken)) return;
    for (const ClientRequest& request : offered_) held_bytes_ -= GetHeldBytes(request);
    offered_.clear();  // The vector's own memory stays with the loop's thread.
    state_ = State::kEmpty;
  }

 private:
  enum class State : uint8_t { kEmpty, kOffered, kTaken };

  static constexpr uint64_t kMaxHeldBytes = 4 << 20;

  static uint64_t GetHeldBytes(const ClientRequest& request) {
    uint64_t size = sizeof request;
    if (const auto* send = std::get_if<SendRequest>(&request)) size += send->payload->GetSize();
    if (const auto* open = std::get_if<OpenRequest>(&request)) {
      size += open->flows.capacity() * sizeof(ExpectedFlow);
    }
    if (const auto* read = std::get_if<ReadRequest>(&request)) {
      size += read->flow_ids.capacity() * sizeof(FlowId);
    }
    if (const auto* release = std::get_if<ReleaseRequest>(&request)) {
      size += release->flow_ids.capacity() * sizeof(FlowId);
    }
    return size;
  }

  std::atomic<State> state_ = State::kEmpty;
  std::atomic<uint64_t> held_bytes_ = 0;
  std::vector<ClientRequest> offered_;  // The loop's thread has it while it is empty.
  std::vector<ClientRequest> pending_;
};

}  // namespace coflow
