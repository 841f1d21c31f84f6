// Drives a ClientSession over the daemon's socket, and reconnects.
//
// The loop's thread raises at_risk, so it never waits for a submitting thread, which may be
// descheduled. It alone owns the session, reads, connects and runs handlers, except for an at_risk
// that a standby raises first. A submitting thread leaves its request in an inbox. If it can take
// the writer, it also writes the request, and the loop's thread sleeps until the reply. See
// journal/client-without-locks.md.
//
// With an embedded node, the messages of gathers bypass the socket; see local_node.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/admission_gate.h"
#include "client/anchored_path.h"
#include "client/blocking_channel.h"
#include "client/bulk_send_queue.h"
#include "client/callback_delay_meter.h"
#include "client/disposer.h"
#include "client/ended_gather_bytes.h"
#include "client/event_loop.h"
#include "client/local_node.h"
#include "client/session.h"
#include "client/unread_gathers.h"
#include "ipc/channel_setup.h"
#include "ipc/flow_stream.h"

namespace coflow {

class DaemonConnection final : public EventHandler,
                               private SessionTransport,
                               public std::enable_shared_from_this<DaemonConnection> {
 public:
  static Result<std::shared_ptr<DaemonConnection>> Open(
      const std::filesystem::path& socket_path, std::shared_ptr<EventDispatcher> dispatcher,
      const ClientOptions& options, std::shared_ptr<LocalNode> local_node = nullptr);
  DaemonConnection(const std::filesystem::path& socket_path,
                   std::shared_ptr<EventDispatcher> dispatcher, const ClientOptions& options,
                   std::shared_ptr<LocalNode> local_node);

  // Fails the unfinished requests and runs their handlers before it returns.
  void Close();
  void AllowConcurrentNotices() { notice_mode_ = NoticeMode::kConcurrent; }
  // A thread that is blocked in Submit calls `check` repeatedly. Its exception leaves Submit.
  void SetInterruptCheck(void (*check)()) { interrupt_check_ = check; }

  // Returns the id of the request. `handler` takes a CallbackLock for the job's code. A blocking
  // call waits only for the final update, and so passes false for `needs_notice`.
  uint64_t Submit(ClientRequest request, ReplyHandler handler, bool needs_notice = true);
  // Sends a request for which IsContinuation holds. It never blocks.
  void Continue(uint64_t request_id, ClientRequest request) {
    Transmit(request_id, std::move(request), nullptr);
  }
  // The same for an answer. With `can_wait`, it leaves with the next request of this thread, or
  // else once the loop's thread runs.
  void SendAnswer(AnswerRequest answer, bool can_wait);
  // Blocks until the socket has taken every request, the connection is lost, or `deadline`.
  void WaitUntilWritten(Time deadline) const;
  // Runs a `command` without side effects, on a connection of its own. It blocks, and retries for
  // the reconnect timeout while the daemon is unreachable and the client is open.
  [[nodiscard]] Result<std::string> ExecuteAdminQuery(AdminCommand command) const;
  void RunAt(Time time, std::function<void()> callback);
  // Calls `handler` with `error` on the loop's thread.
  void Reject(ReplyHandler handler, Error error);

  [[nodiscard]] EventDispatcher& GetDispatcher() const { return *dispatcher_; }
  CallbackDelayMeter& GetCallbackDelayMeter() { return callback_delay_meter_; }
  [[nodiscard]] HostId GetHostId() const { return host_; }
  [[nodiscard]] bool SupportsShardIds() const { return supports_shard_ids_; }
  // Whether both are connected to one incarnation of a node, as one user.
  [[nodiscard]] bool SharesNodeAndUser(const DaemonConnection& other) const {
    return this == &other ||
           (host_ == other.host_ && boot_id_ == other.boot_id_ && owner_uid_ == other.owner_uid_);
  }
  [[nodiscard]] std::filesystem::path GetSocketPath() const { return socket_path_.Resolve(); }
  [[nodiscard]] const AdmissionGate& GetAdmissionGate() const { return *admission_gate_; }
  // Fails while the daemon is unreachable.
  [[nodiscard]] Result<LeadIdentity> GetIdentity() const;

 private:
  class ChannelHandler;

  struct IncomingRead {
    ipc::FlowAssembler assembler;
    std::optional<FlowData> reply;  // Waits for the verification.

    NodeReply TakeReply(const std::stop_token& stop);
  };

  struct Submission {
    Time time;
    Result<ClientRequest> request;
    ReplyHandler handler;
    uint64_t request_id = 0;
    bool was_sent = false;  // False if the loop's thread must send the request.
    bool is_refused =
        false;  // A gather for which the GatherQueue has no room. It has no `request`.
  };

  struct UnwrittenRequest {
    uint64_t request_id = 0;
    std::optional<ClientRequest> request;  // Absent if the session keeps it.
  };

  // These run on any thread.
  Result<ipc::Descriptor> ConnectSocket();
  uint64_t AllocateRequestId(const ClientRequest& request);
  void Transmit(uint64_t request_id, ClientRequest request, ReplyHandler handler,
                bool needs_notice = false, bool can_wait = false);
  std::optional<StandbyNotifier::Timer> PrepareNotice(Time now, const ClientRequest& request,
                                                      NoticeMode mode, ReplyHandler& handler);
  void StartNoticeTimers(const StandbyNotifier::Timer& standby_timer);
  Result<> ReserveCapacity(const ClientRequest& request);
  void RefuseGather(const ClientRequest& request, ReplyHandler handler, bool needs_notice);
  // How many gathers the node has room for; exact only below `count`. coflowd's needs the writer.
  size_t CountGatherRoom(size_t count);
  [[nodiscard]] bool TryAcquireWriter() { return !is_writer_taken_.exchange(true); }
  void ReleaseWriter();
  void WriteRequest(uint64_t request_id, const ClientRequest& request);  // Needs the writer.
  void FlushWriter();                                                    // Needs the writer.
  void FlushReleases();                                                  // It blocks.
  void ScheduleDelivery();
  void PostDelivery(bool is_scheduled = false);

  // These run on the loop's thread.
  void HandleSocketEvents(uint32_t epoll_events) override;
  void ReceiveReplies(bool is_channel_event);
  // Offers a channel, or gives the accepted one to the writer.
  void AdvanceChannelSetup();
  void AttachChannel(std::shared_ptr<ipc::SharedChannel> channel);
  void HandleTimeout() override;
  void ListHotState(CacheLineList& list) override;
  void SendRequest(uint64_t request_id, const ClientRequest& request) override;
  void SetRegistrationLocks(const RegistrationLocks& locks) override;
  void AcceptSubmissions();
  void EnqueueRefusals(size_t max_count);
  void WriteBacklog();
  void WriteBulkBurst();     // Needs the writer.
  void SendQueuedGathers();  // The same.
  void ClearBacklog();
  void SetWriteInterest(bool is_enabled);
  Result<> HandleFrame(ipc::Frame& frame);
  Result<> HandleHello(const ipc::Frame& frame);
  void HandleConnect(const LeadIdentity& identity);
  void HandleReply(uint64_t request_id, NodeReply reply);
  void HandleLocalReplies(std::span<ipc::ReplyMessage> messages);
  void EnqueueDueCallbacks(Time now);
  void FinishReads();
  void StartVerification(uint64_t request_id, IncomingRead read);
  void DeliverReplies();
  void RunNextHandler();
  // Writes what the socket takes at once, and the bulk Sends last.
  void WriteBeforeClose();
  void CloseOnLoop();
  void Reconnect();
  // Fails if another thread has the writer.
  bool ResetWriter();
  void AttachSocket();
  void DetachSocket();
  void UpdateTimer();

  const AnchoredPath socket_path_;
  const std::shared_ptr<EventDispatcher> dispatcher_;
  const std::shared_ptr<LocalNode> local_node_;  // Null for a client of coflowd.
  std::atomic<HostId> host_ = kUnknownHost;      // After Open, only that of a joiner changes.
  const Duration reconnect_timeout_;
  const uint32_t max_request_count_;
  const uint64_t max_queued_bytes_;
  std::atomic<NoticeMode> notice_mode_ = NoticeMode::kSerialized;

  // Shared by all threads.
  Inbox<Submission> submissions_;
  RequestDisposer disposer_;
  std::shared_ptr<AdmissionGate> admission_gate_;  // Set by Open.
  BulkSendQueue bulk_sends_;
  GatherQueue gather_queue_;
  // Submitted since the loop's thread last took its deliveries.
  std::atomic<uint64_t> new_gather_count_ = 0;
  std::atomic<uint64_t> refusal_count_ = 0;  // A recent size of `refused_handlers_`.
  std::atomic<bool> is_connected_ = false;
  std::atomic<bool> supports_shard_ids_ = false;
  std::atomic<bool> is_close_requested_ = false;
  std::atomic<void (*)()> interrupt_check_ = nullptr;
  std::atomic<BootId> boot_id_ = 0;
  std::atomic<uint32_t> owner_uid_ = 0;
  std::atomic<Duration> node_clock_offset_{};  // See ipc/time_namespace.h.
  CallbackDelayMeter callback_delay_meter_;
  std::atomic<Time> version_rewrite_expiry_ = Time::min();  // A copy of the session's.
  std::atomic<uint64_t> last_request_id_ = 0;
  std::atomic<uint64_t> last_serve_request_id_ = 0;
  EndedGatherBytes ended_gather_bytes_;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> unfinished_read_count_ = 0;
  std::atomic<uint64_t> unfinished_release_count_ = 0;
  // The estimated size of the requests that the loop's thread must write. No later one may pass.
  std::atomic<uint64_t> backlog_bytes_ = 0;
  std::atomic<uint64_t> buffered_bytes_ = 0;
  std::atomic<bool> is_writer_taken_ = false;
  std::atomic<bool> is_writer_empty_ = true;   // When it was last released.
  std::atomic<bool> is_write_needed_ = false;  // From the loop's thread.
  std::atomic<bool> is_delivery_scheduled_ = false;
  std::atomic<Time> timer_time_ = kNever;  // Written only by the loop's thread.

  // Used only by the thread that has the writer.
  ipc::FrameWriter writer_;
  std::shared_ptr<ipc::Descriptor> writer_socket_;
  UnreadGathers unread_gathers_;
  bool is_write_blocked_ = false;

  // Used only by the loop's thread.
  ClientSession session_;
  std::shared_ptr<ipc::Descriptor> socket_;  // Null while detached.
  ipc::Descriptor registration_locks_;
  ipc::FrameReader reader_;
  struct ChannelSetup {
    uint64_t progress_count = 0;
    bool has_offered = false;
    ipc::ChannelOffer offer;
    std::shared_ptr<ipc::SharedChannel> channel_for_writer;
  } channel_setup_;
  absl::flat_hash_map<uint64_t, IncomingRead> reads_;  // By request id.
  absl::flat_hash_set<uint64_t> verifying_ids_;        // Of the Reads that are being verified.
  std::stop_source verifier_stop_;
  std::shared_ptr<void> verifier_thread_;
  bool was_submission_sent_ = false;  // Set during ClientSession::Submit.
  std::vector<UnwrittenRequest> unwritten_requests_;
  absl::btree_multimap<Time, std::function<void()>> scheduled_callbacks_;
  uint64_t unwritten_bytes_ = 0;
  uint64_t accepted_count_ = 0;  // The part of request_count_ that has left submissions_.
  Fifo<ReplyHandler> refused_handlers_;
  std::vector<Delivery> deliveries_;
  size_t next_delivery_index_ = 0;
  // The handler that is running the callbacks of a batch of results. If one of them destroys the
  // client, the rest of the batch must not run.
  ReplyHandler* batch_handler_ = nullptr;
  bool has_write_interest_ = false;
  bool is_closed_ = false;
  Time connect_time_;
  Time write_retry_time_ = kNever;
  Time reconnect_time_ = kNever;
  Duration reconnect_delay_{};
};

}  // namespace coflow
