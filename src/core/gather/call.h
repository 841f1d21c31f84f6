// A call is the request for one shard of a gather, at the host that serves it.
#pragma once

#include "base/intrusive_list.h"
#include "base/requests.h"
#include "core/gather/handler_time_model.h"
#include "core/gather/shared_tree.h"
#include "core/peer/retry.h"
#include "core/transfer/outbound_transfer.h"

namespace coflow {

struct Service;

enum class CallState : uint8_t {
  kWaiting,    // It is in the service's queue.
  kRunning,    // A client has the request, and has not answered.
  kAnswered,   // The reply waits for a grant, and the lead does not know of it.
  kAnnounced,  // The reply is being sent, or has been sent and is kept for a retry.
  kFailed,     // The error has been sent, and is kept for a retry.
  kCancelled,  // The lead does not need the call. It is kept so that it does not start again.
};

constexpr bool IsValidTransition(CallState from, CallState to) {
  using enum CallState;
  if (from == kWaiting) return to == kRunning || to >= kFailed;
  if (from == kRunning) return to == kWaiting || to == kAnswered || to >= kFailed;
  return to == kCancelled || (from <= kAnnounced && to == kAnnounced);
}

// Why a waiting call of a gather that is not demoted runs only on a spare worker.
enum class SpareReason : uint8_t {
  kNone,
  kRejected,  // This host's plan has rejected it, and has told the lead.
  kHedge,     // Another replica has the call too.
};

// Whether MessageSender has a message for a call's reply.
enum class ReplyTransfer : uint8_t {
  kNone,     // The reply has not been announced, or its announcement had all of it.
  kOmitted,  // It has left in several datagrams, without one.
  kCreated,
};

// The gather's key and the shard's index.
using CallKey = std::pair<CoflowKey, uint16_t>;

// An event: a plan has demoted a gather that is nested in a call.
struct NestedDemotion {
  ClientId client;  // These two are of the nested gather's caller.
  uint32_t uid;
  uint64_t parent_call_id;
  DemotionCause cause;
};

// What the gathers that are nested in a call have spent, as the maximum over them.
struct NestedCost {
  void Merge(const NestedCost& other) {
    optional_wait = std::max(optional_wait, other.optional_wait);
    failover_count = std::max(failover_count, other.failover_count);
  }
  bool operator==(const NestedCost&) const = default;

  Duration optional_wait{};    // See ReplyFrame.
  uint8_t failover_count = 0;  // Of a shard that has failed in the end.
};

// An event: a gather that is nested in a call has ended.
struct NestedEnd {
  ClientId client;  // These two are of the nested gather's caller.
  uint32_t uid;
  uint64_t parent_call_id;
  NestedCost cost;
};

// An event: a running call has been demoted, or else is no longer a hedge.
struct ParentUpdate {
  uint64_t call_id;
  bool is_demoted;
};

struct Call {
  // When the call's timer fires, it sets `due_call`.
  Call(TimerQueue& timers, Call*& due_call)
      : timer(timers, [this, &due_call] { due_call = this; }) {}

  [[nodiscard]] bool IsUnanswered() const { return state <= CallState::kRunning; }
  [[nodiscard]] bool IsDroppedHedge() const {
    return state == CallState::kWaiting && service == nullptr &&
           spare_reason == SpareReason::kHedge;
  }
  [[nodiscard]] bool HasReply() const {
    return state == CallState::kAnswered || state == CallState::kAnnounced;
  }

  CallKey key;
  CoflowSpec spec;
  Time deadline;            // This host's estimate, which is early only if its clock is faster.
  bool is_expired = false;  // `deadline` is then the time at which the call is freed.
  CallState state = CallState::kWaiting;
  Status status = Status::kPending;  // The latest that any frame has shown.
  SpareReason spare_reason = SpareReason::kNone;
  uint8_t retry_count = 0;
  bool is_declinable = false;  // These two are those of the RequestBody.
  uint8_t failover_count = 0;
  bool is_trial = false;  // See ServiceHealth.
  // It is expected to end before a timer would be worth its cost; see WorkerPool::IsFastAndIdle.
  // Its ack time and its deadline then cause no wake-up. If it does not end, its lead's retry does.
  bool is_short = false;
  ReplyTransfer transfer = ReplyTransfer::kNone;
  FailedRun failed_run = FailedRun::kNone;
  Duration rival_time{};  // Of a trial that the lead has cancelled; see GatherStatusFrame.
  // When it is acknowledged, unless its reply has left by then; with `rival_time`, when it ends.
  Time ack_time = kNever;
  Time response_time;               // When the lead was last sent a response.
  Time pause_expiry = Time::min();  // Until then the gather's caller counts as paused.
  uint32_t min_announced_size = 0;  // See RequestFrame.
  InitialGrant grant;

  // Null once the call is answered, or has left the queue because it cannot finish in time.
  Service* service = nullptr;
  uint64_t service_id = 0;
  std::optional<uint64_t> shard_id;  // If the service has declared it.
  std::string version;               // For which it was accepted; see CallAddress.
  RegistrationKind registration = RegistrationKind::kUnversioned;
  // Shared with the gathers that are nested in the call. Null until one starts, unless the lead has
  // sent a version.
  std::shared_ptr<SharedTree> tree;
  bool has_nested_gathers = false;  // Its reply then reports `tree`.
  uint32_t service_hash = 0;        // See HashServiceName.
  uint64_t call_id = 0;             // See ServiceCall.
  Duration timeout{};
  HandlerCost cost;
  // The calls of this tier that its root gather is expected to have. Victims are ranked by it.
  uint32_t tree_call_count = 1;
  Time arrival_time;
  Duration socket_delay{};  // Of its request, before `arrival_time`.
  SheddingRank shedding_rank;
  uint32_t queue_time_us = 0;  // See ReplyFrame.
  uint32_t handler_time_us = 0;
  HostDelays host_delays;
  NestedCost nested_cost;
  ErrorCode error_code = ErrorCode::kInternal;
  uint64_t checksum = 0;
  PayloadRef payload;  // The request until the answer; then the reply, or the error's message.
  uint64_t payload_size = 0;
  std::unique_ptr<Retry> proposal_retry;  // Of the demotion of a nested gather.

  // These three belong to CallTable.
  ListLink<Call> eviction_link;
  ListLink<Call> retention_link;
  Timer timer;
};

}  // namespace coflow
