// Runs a node inside a job's process, on the event loop of the job's client. A request then wakes
// one thread, which reads the datagram, runs the handler and sends the reply.
//
// One thread at a time holds the node. The loop's thread holds it for an iteration, and never while
// it runs a callback or a handler. Any other thread that has a request takes the node if it is
// free and sends the datagrams itself; otherwise it leaves the request for the loop. See
// journal/embedded-node.md.
//
// While the node and the callbacks together need more than one core, a NodeThread runs the
// iterations, and posts their replies to the loop.
#include "runtime/embedded_node.h"

#include <sys/socket.h>

#include "base/available_cpus.h"
#include "base/signal_mask.h"
#include "client/client_impl.h"
#include "runtime/log.h"
#include "runtime/node_runtime.h"
#include "runtime/node_thread.h"

namespace coflow {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::microseconds(200);
// With fewer, a NodeThread would take a core from the link's threads.
constexpr size_t kMinNodeThreadCpuCount = 4;

class EmbeddedNode final : public LocalNode, public std::enable_shared_from_this<EmbeddedNode> {
 public:
  explicit EmbeddedNode(std::shared_ptr<EventDispatcher> dispatcher)
      : dispatcher_(std::move(dispatcher)) {}

  Result<> Start(RuntimeOptions options) {
    AttachToLoop();
    const NodeLock lock(*this);
    const ScopedSignalBlock signal_block;
    Result<> started;
    try {
      started = runtime_.emplace(std::move(options), dispatcher_->GetEpollDescriptor()).Start();
    } catch (const std::system_error& error) {  // No thread.
      started = MakeError(ErrorCode::kResourceExhausted, "cannot start the node: {}", error.what());
    }
    if (!started) runtime_.reset();
    return started;
  }

  Result<ipc::Descriptor> Connect(ReplyReceiver receiver) override {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()) != 0) {
      return ipc::MakeSystemError(errno, "socketpair");
    }
    ipc::Descriptor client_socket(sockets[0]);
    ipc::Descriptor node_socket(sockets[1]);
    ipc::EnlargeSendBuffer(client_socket.Get());
    const NodeLock lock(*this);
    if (!receiver_) receiver_ = std::move(receiver);
    ++connection_count_;
    TakeRequests();
    while (!taken_requests_.IsEmpty()) PopRequest();  // They are obsolete.
    if (runtime_) runtime_->ConnectLocalClient(std::move(node_socket));
    return client_socket;
  }

  void Enqueue(uint64_t request_id, ClientRequest request) override {
    // The node retains a reply until its deadline, and its quota counts only the reply's size.
    auto* answer = std::get_if<AnswerRequest>(&request);
    if (answer != nullptr && answer->result && (*answer->result)->IsPartOfLargerOwner()) {
      answer->result = CopyPayload((*answer->result)->GetResidentBytes());
    }
    if (std::holds_alternative<GatherRequest>(request)) ++queued_gather_count_;
    requests_.Push({request_id, std::move(request)});
  }

  [[nodiscard]] size_t GetQueuedGatherCount() const override { return queued_gather_count_; }

  void Flush() override {
    // The requests of a batch of callbacks are handled together.
    if (EventDispatcher::IsInCallback()) return ScheduleIteration();
    if (is_held_.exchange(true)) return;  // The holder will see the requests.
    const NodeLock lock(*this, std::adopt_lock);
    RunIteration({});
    if (runtime_ && runtime_->HasLocalReplies()) ScheduleIteration();
  }

  void ScheduleFlush() override { ScheduleIteration(); }

  void ListHotState(CacheLineList& list) override {
    if (is_offloaded_ || is_held_.exchange(true)) return;
    const NodeLock lock(*this, std::adopt_lock);
    requests_.ListHotState(list);
    list.AddMembers(dispatcher_, receiver_);
    list.AddHandles(receiver_, weak_from_this());
    list.AddVectors(replies_, taken_requests_.GetStorage());
    list.AddObjects(callback_time_);
    if (runtime_) runtime_->ListHotState(list);
  }

  std::vector<HostInfo> ListHosts() override {
    for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
      const NodeLock lock(*this);
      if (!runtime_) return {};
      // A callback's thread may be the one that loads the directory.
      if (!runtime_->IsHostListLoading() || EventDispatcher::IsInCallback())
        return runtime_->ListHosts();
    }
  }

  void Stop(Time drain_deadline) override {
    if (!StartStopping(drain_deadline)) return;
    // The loop's thread runs the node meanwhile, unless it is this thread and the deadline is past.
    while (!IsDrained()) std::this_thread::sleep_for(kDrainPollInterval);
    if (node_thread_) node_thread_->Stop();
    const NodeLock lock(*this);
    if (const auto stopped = runtime_->ShutDown(); !stopped) {
      LogEvent(spdlog::level::err, "failed", stopped.error().message);
    }
    runtime_.reset();
  }

 private:
  struct QueuedRequest {
    uint64_t request_id = 0;
    ClientRequest request;
  };

  // Holds the node. It is not a std::mutex, because a thread that finds the node held must know
  // that the holder will see its request, and because the holder itself can call Flush when it
  // frees a payload whose owner belongs to the application.
  class NodeLock {
   public:
    explicit NodeLock(EmbeddedNode& node) : node_(node) {
      if (!node_.is_held_.exchange(true)) return;
      ++node_.waiter_count_;
      while (node_.is_held_.exchange(true)) node_.is_held_.wait(true);
      --node_.waiter_count_;
    }
    NodeLock(EmbeddedNode& node, std::adopt_lock_t /*tag*/) : node_(node) {}
    NodeLock(const NodeLock&) = delete;
    NodeLock& operator=(const NodeLock&) = delete;
    ~NodeLock() {
      const bool has_taken_requests = !node_.taken_requests_.IsEmpty();
      node_.is_held_ = false;
      node_.is_held_.notify_all();
      if (has_taken_requests || !node_.requests_.IsEmpty()) node_.ScheduleIteration();
    }

   private:
    EmbeddedNode& node_;
  };

  // Fails if the node does not run.
  bool StartStopping(Time drain_deadline) {
    const NodeLock lock(*this);
    if (!runtime_) return false;
    may_offload_ = false;
    SetOffloaded(false);
    do {
      RunIteration({});
    } while (!taken_requests_.IsEmpty());
    runtime_->DisconnectLocalClient();
    runtime_->StartStopping(drain_deadline);
    RunIteration({});
    return true;
  }

  bool IsDrained() {
    const NodeLock lock(*this);
    return runtime_->IsDrained();
  }

  // Waits, because the loop would discard an edge-triggered event that preceded the attachment.
  void AttachToLoop() {
    const auto attached = std::make_shared<std::promise<void>>();
    const auto future = attached->get_future();
    dispatcher_->Post([this, attached] {
      dispatcher_->SetNodeEventReceiver(
          [weak_self = weak_from_this()](std::span<const epoll_event> events) {
            if (const auto self = weak_self.lock()) self->RunOnLoop(events);
          });
      attached->set_value();
    });
    future.wait();
  }

  void ScheduleIteration() {
    if (is_iteration_scheduled_.exchange(true)) return;
    if (is_offloaded_) return node_thread_->Wake();
    dispatcher_->Post([weak_self = weak_from_this()] {
      const auto self = weak_self.lock();
      if (!self) return;
      self->is_iteration_scheduled_ = false;
      self->RunOnLoop({});
    });
  }

  void RunOnLoop(std::span<const epoll_event> events) {
    {
      const NodeLock lock(*this);
      if (runtime_) runtime_->NoteCallbackTime(std::exchange(callback_time_, {}));
      RunIteration(events);
      if (!runtime_) return;
      if (may_offload_ && !is_offloaded_ && runtime_->MeasureLinkLoad() == LinkLoad::kSaturated)
        StartOffloading();
      if (!runtime_->HasLocalReplies()) return;
      // These replies must not overtake posted ones, nor later ones these.
      if (node_thread_ && (is_offloaded_ || node_thread_->HasBatches())) return PostReplies();
      runtime_->TakeLocalReplies(replies_);
    }
    const Time start_time = Clock::now();
    receiver_(replies_);
    replies_.clear();
    callback_time_ = Clock::now() - start_time;
  }

  void RunOnNodeThread(std::span<const epoll_event> events, Duration wait_time) {
    // This thread would otherwise hold the node again before another has woken up.
    while (waiter_count_ > 0) std::this_thread::yield();
    const NodeLock lock(*this);
    if (NodeRuntime::HasToken(events, NodeRuntime::kDriverToken)) is_iteration_scheduled_ = false;
    runtime_->NoteCallbackTime(wait_time);
    RunIteration(events);
    if (runtime_->HasLocalReplies()) PostReplies();
    if (runtime_->MeasureLinkLoad() == LinkLoad::kLight) SetOffloaded(false);
  }

  // The rest needs a NodeLock.

  void StartOffloading() {
    if (!node_thread_) {
      auto started = NodeThread::Start(cpus_.set, NodeRuntime::kDriverToken,
                                       std::bind_front(&EmbeddedNode::RunOnNodeThread, this));
      if (!started) {
        may_offload_ = false;
        return LogEvent(spdlog::level::warn, "node_thread", started.error().message);
      }
      node_thread_ = std::move(*started);
    }
    SetOffloaded(true);
  }

  void SetOffloaded(bool is_offloaded) {
    if (is_offloaded_.exchange(is_offloaded) == is_offloaded) return;
    const int own_set = node_thread_->GetEpollDescriptor();
    const int loop_set = dispatcher_->GetEpollDescriptor();
    runtime_->MoveEventSources(is_offloaded ? loop_set : own_set,
                               is_offloaded ? own_set : loop_set);
  }

  void PostReplies() {
    const auto replies = std::make_shared<std::vector<ipc::ReplyMessage>>();
    runtime_->TakeLocalReplies(*replies);
    node_thread_->AddBatch();
    dispatcher_->Post(
        [weak_self = weak_from_this(), replies, connection = connection_count_.load()] {
          const auto self = weak_self.lock();
          if (!self) return;
          if (connection == self->connection_count_) self->receiver_(*replies);
          replies->clear();
          self->node_thread_->RemoveBatch();
        });
  }

  void TakeRequests() {
    requests_.Drain([this](QueuedRequest& queued) { taken_requests_.Push(std::move(queued)); });
  }

  QueuedRequest PopRequest() {
    QueuedRequest queued = taken_requests_.Pop();
    if (std::holds_alternative<GatherRequest>(queued.request)) --queued_gather_count_;
    return queued;
  }

  // The job gets what a client of the socket would. But shed gathers count too, because the client
  // refuses at a lower cost what the node does not take.
  void HandleRequests() {
    if (is_network_behind_ && pacer_.ShouldSkipIteration()) return;
    pacer_.StartIteration();
    const Time slice_end =
        taken_requests_.GetSize() > 1 ? Clock::now() + NodeRuntime::kTimeSlice : kNever;
    do {
      auto [request_id, request] = PopRequest();
      if (std::holds_alternative<GatherRequest>(request)) pacer_.RecordWork();
      runtime_->HandleLocalRequest(request_id, std::move(request));
    } while (!taken_requests_.IsEmpty() && pacer_.CanAddWork() && Clock::now() < slice_end);
  }

  void RunIteration(std::span<const epoll_event> events) {
    TakeRequests();
    if (!runtime_) {
      while (!taken_requests_.IsEmpty()) PopRequest();
      return;
    }
    if (!taken_requests_.IsEmpty()) HandleRequests();
    runtime_->RunIteration(events);
    // An iteration without events reads no datagram.
    if (!events.empty()) is_network_behind_ = runtime_->IsNetworkBehind();
  }

  const std::shared_ptr<EventDispatcher> dispatcher_;
  Inbox<QueuedRequest> requests_;
  std::atomic<size_t> queued_gather_count_ = 0;  // In `requests_` and `taken_requests_`.
  std::atomic<bool> is_held_ = false;
  std::atomic<bool> is_iteration_scheduled_ = false;
  std::atomic<bool> is_offloaded_ = false;  // `node_thread_` has the node's events.
  std::atomic<int> waiter_count_ = 0;       // For a NodeLock.
  std::atomic<uint32_t> connection_count_ = 0;
  ReplyReceiver receiver_;  // Set once, before the first request.

  const AvailableCpus cpus_ = FindAvailableCpus();

  // Used only under a NodeLock.
  bool may_offload_ = cpus_.count >= kMinNodeThreadCpuCount;
  Fifo<QueuedRequest> taken_requests_;  // They precede `requests_`.
  ReadPacer pacer_;
  bool is_network_behind_ = false;
  std::optional<NodeRuntime> runtime_;  // Absent after Stop.

  // Used only by the loop's thread.
  std::vector<ipc::ReplyMessage> replies_;
  Duration callback_time_{};  // Of the last batch of replies.

  // Set once, under a NodeLock and before a stop. It must end before the other members.
  std::unique_ptr<NodeThread> node_thread_;
};

}  // namespace

Result<std::unique_ptr<Client>> StartEmbeddedClient(RuntimeOptions node_options,
                                                    ClientOptions options) {
  if (options.event_loop) {
    return MakeError(ErrorCode::kInvalidArgument, "event_loop must be null for an embedded node");
  }
  auto event_loop = CreateEventLoop();
  if (!event_loop) return tl::unexpected(event_loop.error());
  options.event_loop = std::move(*event_loop);
  node_options.is_embedded = true;
  const auto node = std::make_shared<EmbeddedNode>(options.event_loop->GetDispatcher());
  auto client = node->Start(std::move(node_options)).and_then([&] {
    return Client::Impl::Connect({}, options, node);
  });
  if (!client) node->Stop(Time());
  return client;
}

Result<std::unique_ptr<Client>> Client::StartEmbedded(const EmbeddedOptions& node_options,
                                                      const ClientOptions& options) {
  return StartEmbeddedClient({.cluster_file = node_options.cluster_file,
                              .host = node_options.host,
                              .data_directory = node_options.data_directory,
                              .socket_path = node_options.socket_path},
                             options);
}

Result<std::unique_ptr<Client>> Client::JoinCluster(const JoinOptions& node_options,
                                                    const ClientOptions& options) {
  return StartEmbeddedClient({.socket_path = node_options.socket_path, .join = node_options},
                             options);
}

}  // namespace coflow
