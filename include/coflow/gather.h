// The values of a gather: one call that sends a request to many shards and collects their replies
// before a deadline. Client::Serve answers requests and Client::Gather makes them; see client.h.
//
// A shard is one part of the job's data, and its replicas are the hosts that can answer for it.
// Processes declare the ids of their shards and their version, and a caller names the ids. A
// request can run on several replicas, or again after a restart, so handlers must be idempotent.
// The caller gets at most one result for each shard. Nothing is written to disk.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <utility>

#include "coflow/types.h"

namespace coflow {

// A value past one of these limits fails with kInvalidArgument.
inline constexpr size_t kMaxServiceNameBytes = 64;
inline constexpr size_t kMaxVersionBytes = 64;
inline constexpr size_t kMaxShardCount = 16'384;
inline constexpr size_t kMaxReplicaCount = 8;
inline constexpr size_t kMaxRequestBytes = 1 << 20;       // With its metadata and shard ids.
inline constexpr size_t kMaxTotalRequestBytes = 8 << 20;  // The sum of `shard_requests`.
inline constexpr size_t kMaxReplyBytes = 8 << 20;
inline constexpr size_t kMaxMetadataCount = 64;
inline constexpr size_t kMaxMetadataBytes = 8 << 10;  // The sum of the keys and the values.
inline constexpr size_t kMaxAllowedUidCount = 1024;
inline constexpr size_t kMaxHandlerThreadCount = 1024;
inline constexpr size_t kMaxConcurrency = 65'536;
inline constexpr Duration kMaxGatherTimeout = std::chrono::seconds(60);
// A handler's error message is truncated to this size.
inline constexpr size_t kMaxShardErrorBytes = 512;

// The version of a registration that serves all versions, such as an aggregator without an index.
inline constexpr const char* kAnyVersion = "*";
inline constexpr uint32_t kDefaultVersionWeight = 100;

// Key-value pairs that accompany a request, such as a W3C traceparent. They keep their order, and a
// key may repeat. A key must not be empty; otherwise keys and values are arbitrary bytes.
using Metadata = std::vector<std::pair<std::string, std::string>>;

class Payload;

// The immutable bytes of a request or a reply. Copies of a buffer share the bytes, which stay valid
// while any copy lives.
class Buffer {
 public:
  Buffer() = default;
  // NOLINTBEGIN(google-explicit-constructor): any sequence of bytes can be passed as a buffer.
  Buffer(std::span<const std::byte> bytes);
  Buffer(std::string_view text) : Buffer(std::as_bytes(std::span(text))) {}
  Buffer(const char* text) : Buffer(std::string_view(text)) {}
  // These two take over the memory of an rvalue.
  Buffer(std::string text);
  Buffer(std::vector<std::byte> bytes);
  // NOLINTEND(google-explicit-constructor)
  // Refers to `bytes`, which must not change while the library holds `owner`.
  static Buffer Borrow(std::span<const std::byte> bytes, std::shared_ptr<const void> owner);

  [[nodiscard]] std::span<const std::byte> GetBytes() const { return bytes_; }
  [[nodiscard]] std::string_view GetText() const {
    return {reinterpret_cast<const char*>(bytes_.data()), bytes_.size()};
  }
  // NOLINTBEGIN(google-explicit-constructor): a buffer can be passed as a view of its bytes.
  operator std::span<const std::byte>() const { return bytes_; }
  operator std::string_view() const { return GetText(); }
  // NOLINTEND(google-explicit-constructor)

 private:
  friend struct BufferConverter;
  std::span<const std::byte> bytes_;
  std::shared_ptr<const Payload> payload_;
};

// One request, as its handler receives it. Copies refer to the same request, and every method is
// thread-safe. The first call of Reply or Fail answers the request, and later calls do nothing. If
// the last copy is destroyed without an answer, the request fails with kInternal.
class Request {
 public:
  struct State;
  explicit Request(std::shared_ptr<State> state) : state_(std::move(state)) {}

  [[nodiscard]] const Buffer& GetPayload() const;
  // The index of the requested shard in the caller's `shard_ids` or `shards`.
  [[nodiscard]] uint32_t GetShardIndex() const;
  // The id that the caller chose for the shard, or else its index; see GatherOptions::shard_ids.
  [[nodiscard]] uint64_t GetShardId() const;
  // The version that the registration had when the node gave it this request. For kAnyVersion, that
  // of the caller, which is empty if none has been chosen.
  [[nodiscard]] const std::string& GetVersion() const;
  [[nodiscard]] const Metadata& GetMetadata() const;
  // The first value of `key`. It stays valid while the request lives.
  [[nodiscard]] std::optional<std::string_view> FindMetadata(std::string_view key) const;
  // This host's estimate of the gather's deadline, on its own monotonic clock.
  [[nodiscard]] Time GetDeadline() const;
  [[nodiscard]] CoflowId GetCoflowId() const;
  [[nodiscard]] HostId GetCallerHost() const;
  [[nodiscard]] uint32_t GetCallerUid() const;

  // True once an answer is useless: the gather was cancelled, its deadline has passed, or the
  // client has lost its node.
  [[nodiscard]] bool IsCancelled() const;
  // Runs `callback` once, as a callback of the client, if the request is cancelled before it is
  // answered. If it is cancelled already, `callback` runs at once on this thread.
  void AddCancelCallback(std::function<void()> callback) const;

  // Answers with `payload`, during the handler or later, from any thread. It never blocks. A
  // payload larger than kMaxReplyBytes fails the request with kInvalidArgument instead.
  void Reply(const Buffer& payload) const;
  // Answers with `error`, which becomes the shard's result unless another replica replies.
  void Fail(Error error) const;
  // As Fail, for a request whose work has certainly not started. The node does not retain the
  // error, so the handler gets the request again if the caller returns to this host.
  void Decline(Error error) const;

 private:
  friend class ServiceRunner;
  std::shared_ptr<State> state_;
};

using ServiceHandler = std::function<void(Request)>;

// A service is identified by its name and by its owner, the user who serves it, so no user can
// answer in the place of another. Its owner and root may always call it.
struct ServeOptions {
  std::vector<uint32_t> allowed_uids;  // The other users who may call the service.
  bool allow_all_users = false;
  // How many calls of the handler may run at once. Further requests wait in the node's queue.
  uint32_t thread_count = 1;
  // For a job that answers from its own threads: how many requests may be unanswered at once. The
  // node then plans with that many workers, and a request holds one until its answer. With 0 the
  // workers are the `thread_count` threads, and a handler frees its worker when it answers or
  // returns.
  uint32_t concurrency = 0;
  // The shards that this registration serves. Without them it gets only calls by host. With them or
  // a `version` it has its own queue, and gets no call for another shard or version.
  std::vector<uint64_t> shard_ids;
  std::string version;
  // Gathers that name no version choose one in proportion to the mean weight of its registrations.
  uint32_t weight = kDefaultVersionWeight;
};

// A change of a registration that has shard ids or a version. An absent value stays as it is.
struct ServiceUpdate {
  std::optional<std::vector<uint64_t>> shard_ids;  // Replaces the whole list, and may be empty.
  std::optional<std::string> version;
  std::optional<uint32_t> weight;
  // Selects the registration, if the client has several for the service.
  std::optional<std::string> current_version;
};

struct GatherOptions {
  std::string service;
  Buffer request;  // Sent to every shard. It must be empty if `shard_requests` is not.
  // Counts from the call of Gather. With a `parent` it may be zero.
  Duration timeout{};
  // For a gather by host: the replicas of each shard, which take turns. Empty for a gather by id.
  std::vector<std::vector<HostId>> shards;
  std::vector<Buffer> shard_requests;  // Empty, or one request for each shard.
  // If nonzero and less than the shard count, the gather stops after this many replies, not
  // counting errors. It is then missed with MissReason::kEnoughReplies.
  uint32_t min_reply_count = 0;
  // Makes this a nested gather, which computes the answer to `*parent`. Its timeout is at most 90%
  // of the time that the parent has left, and it is cancelled with the parent. The pointer is used
  // only during the call of Gather or GatherAsync.
  const Request* parent = nullptr;
  // The user who serves `service`; by default, the caller.
  std::optional<uint32_t> service_owner_uid;
  uint32_t weight = 1;
  CoflowId id =
      0;  // Identifies the gather to handlers and in `coflow explain`; need not be unique.
  // How long the handler of one shard is expected to run, or zero if that is unknown. With it,
  // overloaded shards choose better which gathers to demote.
  Duration expected_handler_time{};
  // If nonzero, the gather is worth running while this many shards can answer. An overloaded shard
  // is then dropped alone, and the others are awaited until the deadline. Zero means every shard.
  uint32_t required_reply_count = 0;
  // Reaches every handler. A nested gather also inherits its parent's pairs with other keys.
  Metadata metadata;
  // The shards to ask. The node finds their replicas, and a shard that has none gets kNotFound.
  // Beside `shards` it is optional; without it, a nested gather inherits the id of its parent.
  std::vector<uint64_t> shard_ids;
  // Only registrations of this version answer. Without it, a gather by id takes the version of its
  // tree, or else chooses one that covers every shard; GatherUpdate::version reports it.
  std::optional<std::string> version;
  // For a gather by id: a healthy replica on one of these hosts is asked first.
  std::vector<HostId> preferred_hosts;
};

// Where the time of one shard went. The six times add up to the time from the call of Gather to the
// reply's callback. All are absent, and the counts are 0, with a daemon of 0.6.0.
struct ReplyTiming {
  // Until the request left for the replica that answered. It includes the time that the caller's
  // node held the request back, and that it waited for earlier replicas.
  std::optional<Duration> request_delay;
  // These four are absent for an error that no handler returned, or that a host of 0.6.0 sent.
  std::optional<Duration> network_time;  // In both directions, with relays, grants and retries.
  // The replica's node was late, because it was paused or short of CPU. For a replica of 0.6.0 this
  // is absent, and counts in `network_time`, as does a delay below 0.5 ms.
  std::optional<Duration> host_delay;
  std::optional<Duration> queue_time;  // The wait for a worker.
  std::optional<Duration> handler_time;
  // From the reply's arrival on the caller's host to its callback.
  std::optional<Duration> callback_delay;
  uint32_t attempt_count = 0;  // The replicas that were asked: one, and any hedges and failovers.
  uint32_t retry_count = 0;    // The requests that were repeated, because a response was overdue.
};

// The result of one shard: its verified reply, or the error of the last replica that was tried.
struct Reply {
  [[nodiscard]] ReplyTiming GetTiming() const;

  uint32_t shard_index = 0;
  HostId host = kUnknownHost;  // The replica that answered.
  Buffer payload;              // Empty if there is an error.
  std::optional<Error> error;
  std::array<uint64_t, 4> packed_timing{};  // Opaque. Only a job that calls GetTiming pays for it.
};

using ReplyCallback = std::function<void(Reply)>;

// One observation of a gather. Complete, demoted, missed or `at_risk` arrives before the deadline,
// and neither complete nor demoted arrives after it.
struct GatherUpdate {
  Status status = Status::kPending;
  // The deadline is near and replies are still absent. With Status::kDemoted, the library's timer
  // demoted the gather, because the node had not decided in time.
  bool at_risk = false;
  MissReason miss_reason = MissReason::kNone;
  Time deadline{};
  uint32_t reply_count = 0;  // The replies delivered so far, not counting errors.
  // If the status is missed: the indexes of the shards that failed or have no result, ascending.
  std::vector<uint32_t> absent_shards;
  // In the final update: the version of all replies, and of the gathers that were nested in them.
  // A later phase of the query passes it as GatherOptions::version.
  std::string version;
};

// Refers to a gather that GatherAsync started. Destroying the handle leaves the gather running.
class GatherHandle {
 public:
  GatherHandle() = default;
  explicit GatherHandle(std::function<void()> cancel) : cancel_(std::move(cancel)) {}

  // Ends the gather as missed with MissReason::kCancelled, and tells the handlers that still run.
  // It is thread-safe, and does nothing once the gather has ended or the client is destroyed.
  void Cancel() const {
    if (cancel_) cancel_();
  }

 private:
  std::function<void()> cancel_;
};

}  // namespace coflow
