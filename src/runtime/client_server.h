// The daemon's side of the client socket: connections, their limits and their output queues.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "ipc/time_namespace.h"
#include "net/load_meter.h"
#include "runtime/client_output.h"
#include "runtime/credentials.h"
#include "runtime/listener.h"
#include "runtime/read_pacer.h"
#include "store/executor.h"

namespace coflow {

class RequestHandler {
 public:
  virtual ~RequestHandler() = default;
  virtual void HandleRequest(RequestHandle handle, uint32_t uid, ClientRequest request) = 0;
  virtual void HandleAdminRequest(RequestHandle handle, uint32_t uid, AdminCommand command,
                                  const std::string& arguments_json) = 0;
  virtual void HandleDisconnect(ClientId client) = 0;
  // See ClientServerOptions::slow_client_bytes.
  virtual void SetClientSlow(ClientId /*client*/, bool /*is_slow*/) {}
};

struct ClientServerOptions {
  HostId host = 0;
  BootId boot_id = 0;
  // One user may have half of the connections. Root and the daemon's user can always have a few.
  size_t max_connection_count = 4096;
  // Of the connections with a SharedChannel, which holds two descriptors. One user may have half.
  size_t max_channel_count = 512;
  // Files and shared memory that one user's flows hold. All users together get a third more.
  size_t max_payload_descriptor_count = 16'384;
  size_t max_request_count = 2'000'000;  // Unanswered, for each user.
  // Of one user's large frames that have arrived in part. A further one is not read meanwhile.
  uint64_t max_partial_frame_bytes = 256 << 20;
  // The daemon stops reading a connection while this many bytes of replies are unsent.
  uint64_t pause_bytes = 4 << 20;
  // From this many until half of them are sent, the client is slow, and its gathers get no grants.
  uint64_t slow_client_bytes = 64 << 20;
  // Replies to earlier requests can still add to them. Past this many, not counting large replies
  // of gathers, the connection is closed.
  uint64_t disconnect_bytes = 256 << 20;
  // Past this many for one user, all of its clients are slow, and those that have read nothing for
  // `stall_timeout` are closed, oldest first. The same holds past the total, for each user with
  // more than an equal part of it.
  uint64_t max_user_unread_bytes = 96 << 20;
  uint64_t max_total_unread_bytes = 384 << 20;
  Duration stall_timeout = std::chrono::milliseconds(500);
  // Past this many for one user, a gather with a further large reply fails. That reply needed no
  // grant.
  uint64_t max_gather_reply_bytes = uint64_t{1} << 30;
  // Results of gathers wake a client at most this often, unless an update, another reply or 64 KiB
  // of them come first. That applies only in the first half of a gather's timeout.
  Duration result_interval = std::chrono::milliseconds(1);
  // If set, it encodes the flows of Reads while there are many, and those that must be read from
  // disk. Call Flush after its completions.
  Executor* executor = nullptr;
  bool always_use_executor = false;  // For tests, which cannot count on the machine's speed.
};

class ClientServer {
 public:
  // Its epoll tokens are kFirstToken and above.
  static constexpr uint64_t kFirstToken = 16;

  // `listener` may be null.
  ClientServer(const ClientServerOptions& options, std::unique_ptr<Listener> listener,
               int epoll_descriptor, RequestHandler& handler);

  // Serves a connected, nonblocking socket.
  void AddConnection(ipc::Descriptor socket);
  // Does a bounded amount of work, and starts no second read after `slice_end`. See ReadPacer for
  // `is_network_behind`.
  void HandleEvent(uint64_t token, uint32_t epoll_events, bool is_network_behind = false,
                   Time slice_end = {});
  // True for the first event of each user in `iteration`.
  bool TakeUserTurn(uint64_t token, uint64_t iteration);
  // Call it in place of HandleEvent for an event that must be reported again.
  void DeferEvent(uint64_t token);
  // These two never call the handler, and ignore a client that is gone.
  void SendReply(RequestHandle handle, NodeReply reply);
  void SendAdminReply(RequestHandle handle, Result<std::string> result_json);
  // Writes the replies and closes failed connections. Returns when to call it again at the latest.
  Time Flush();
  // Tells every client that its unfinished gathers may wait for the next incarnation.
  void AnnounceRestart();

  // Announces a restart, and closes every connection. Later ones are told these ids.
  void ChangeIdentity(HostId host, BootId boot_id);

  // False once the sockets have taken every reply.
  [[nodiscard]] bool HasUnwrittenReplies() const;
  [[nodiscard]] size_t GetConnectionCount() const { return connections_.size(); }

 private:
  // Determines which reply finishes a request.
  enum class RequestKind : uint8_t { kSingleReply, kWatch, kLateWatch, kGather, kService };
  struct RequestState {
    RequestKind kind{};
    Time latest_hold_time;            // A gather's results may be held back until then.
    bool forbids_repetition = false;  // See GatherProgress.
  };
  struct UserUsage {
    size_t connection_count = 0;
    size_t channel_count = 0;
    size_t request_count = 0;
    uint64_t partial_frame_bytes = 0;
    std::vector<ClientId> waiting_clients;  // Their partial frames exceed the limit.
    uint64_t served_iteration = 0;
    uint64_t unread_bytes = 0;
    bool is_slow = false;  // See ClientServerOptions::max_user_unread_bytes.
  };
  // A connection's Reads while the executor encodes a batch of them. It can wait for the disk, so
  // the event loop keeps the socket and goes on writing other replies.
  struct OutputJob {
    ClientOutput output;
    ClientOutput::Progress progress;
  };
  struct Connection {
    ClientId id = 0;
    uint32_t uid = 0;
    UserUsage* usage = nullptr;
    std::shared_ptr<ipc::Descriptor> socket;
    ipc::FrameReader reader;
    ReadPacer read_pacer;
    ClientOutput output;
    std::shared_ptr<OutputJob> job;
    // A job's completion can outlive the connection and the server.
    std::shared_ptr<const void> lifetime = std::make_shared<char>();
    size_t stream_flow_count = 0;
    uint64_t partial_frame_bytes = 0;  // Its part of the user's.
    uint64_t unread_bytes = 0;         // The same.
    Time read_time;                    // Since when it has read none of those.
    bool is_waiting = false;           // It is among the user's waiting_clients.
    // An administrative request can take milliseconds, so an iteration handles only one. The others
    // of its read wait here, and the socket is not read meanwhile.
    std::list<ipc::AdminMessage> deferred_admin_requests;
    bool has_handled_admin_request = false;                // In this iteration.
    absl::flat_hash_map<uint64_t, RequestState> requests;  // The unfinished ones, by id.
    Time result_time;  // When results of a gather were last written.
    uint32_t epoll_events = 0;
    bool needs_executor = false;  // Until its streams have ended.
    bool has_hello = false;
    bool has_offered_channel = false;
    bool needs_channel_event = false;  // Its channel has input that the client will not signal.
    bool is_slow = false;
    bool is_dirty = false;
    bool is_held = false;  // It is among `held_clients_`.
    bool has_failed = false;
  };

  void AcceptConnections();
  void ReadRequests(Connection& connection, bool is_channel_event, Time slice_end);
  void OpenChannel(Connection& connection, const ipc::Frame& offer);
  Result<> HandleFrame(Connection& connection, ipc::Frame& frame);
  // Null if `uid` may pass no further descriptor.
  std::shared_ptr<const void> GetDescriptorToken(uint32_t uid);
  void ChargePartialFrame(Connection& connection);
  void ReleasePartialFrame(Connection& connection);
  void HandleNextAdminRequest(Connection& connection);
  // Returns false, after replying, if the user has too many requests.
  Result<bool> StartRequest(Connection& connection, uint64_t request_id, RequestState state);
  static void FinishRequest(Connection& connection, uint64_t request_id);
  static RequestState MakeRequestState(const ClientRequest& request);
  static bool IsLastReply(RequestKind kind, const NodeReply& reply);
  void StartStream(Connection& connection, uint64_t request_id, FlowData data);
  void SetUnreadBytes(Connection& connection, uint64_t size);
  [[nodiscard]] bool HasExcessUnreadBytes(const UserUsage& usage) const;
  // Returns when to call it again at the latest.
  Time LimitUnreadBytes();
  void UpdateSlowState(Connection& connection);
  void WriteOutput(Connection& connection);
  void StartOutputJob(Connection& connection);
  void RecordProgress(Connection& connection, const ClientOutput::Progress& progress);
  // Has Flush write a gather's queued results, now or with later ones.
  void ScheduleResults(Connection& connection, Time latest_hold_time);
  void MarkDirty(Connection& connection);
  void CloseConnection(ClientId client);
  bool ControlEpoll(int operation, int descriptor, uint64_t token, uint32_t events) const;
  Connection* FindConnection(ClientId client);

  ClientServerOptions options_;
  std::unique_ptr<Listener> listener_;
  int epoll_descriptor_;
  RequestHandler& handler_;
  ClientId next_client_id_ = kFirstToken + 1;
  absl::flat_hash_map<ClientId, std::unique_ptr<Connection>> connections_;
  std::unordered_map<uint32_t, UserUsage> usage_by_uid_;
  size_t channel_count_ = 0;
  uint64_t unread_bytes_ = 0;
  bool has_slow_users_ = false;
  std::vector<ClientId> dirty_clients_;
  std::vector<ClientId> held_clients_;  // Written at `hold_end_time_`.
  Time hold_end_time_ = kNever;
  absl::flat_hash_set<ClientId> descriptor_limited_clients_;  // Written at `write_retry_time_`.
  Time write_retry_time_ = kNever;
  // Each payload that holds a descriptor or a mapping holds a reference to its user's.
  absl::flat_hash_map<uint32_t, std::shared_ptr<const void>> descriptor_tokens_;
  // Bounds what one client adds to an iteration.
  MemoryPayload scratch_{64 << 10};
  LoadMeter read_load_{Duration::zero()};
  Time accept_resume_time_;  // kNever while the listener is watched.
  ClientAuthenticator authenticator_;
  Result<Duration> clock_offset_ = ipc::ReadTimeNamespaceOffset();  // Read again after a failure.
};

}  // namespace coflow
