#include "bench/replay_pool.h"

#include <absl/algorithm/container.h>
#include <sys/eventfd.h>

#include <asio/post.hpp>
#include <condition_variable>

#include "base/error.h"
#include "base/units.h"
#include "bench/cpu_placement.h"
#include "client/event_loop.h"

namespace coflow {
namespace {

// Replies carry their own timestamps and nothing urgent follows them, so they wake no thread.
constexpr Duration kReplyPollInterval = std::chrono::milliseconds(5);
// The checksum of a larger flow would delay the flows behind it.
constexpr uint64_t kMaxInlineSendBytes = 256 << 10;

}  // namespace

class ReplayPool::Shard final : public ReplayClient {
 public:
  explicit Shard(ReplayPool& pool) : pool_(pool) {}

  Result<std::shared_ptr<EventLoop>> GetEventLoop() {
    if (event_loop_) return event_loop_;
    return CreateEventLoop().map([&](const auto& event_loop) { return event_loop_ = event_loop; });
  }
  // Before Start, or on the shard's thread.
  void SetClient(HostId host, std::shared_ptr<Client> client) {
    clients_[host] = std::move(client);
  }

  void Start(ReplayOptions options, std::span<const Event> earlier_events) {
    options.local_hosts.assign(pool_.trace_.host_count, false);
    for (const auto& [host, client] : clients_) options.local_hosts[host] = true;
    options_ = options;
    replay_ = std::make_unique<Replay>(pool_.trace_, options_, *this, events_);
    for (const Event& event : earlier_events) {
      if (clients_.contains(event.host)) replay_->RestoreEvent(event);
    }
    thread_ = std::thread([this] { Run(); });
  }

  void Stop() {
    if (!thread_.joinable()) return;
    Post([this] { is_stopping_ = true; }, true);
    thread_.join();
  }

  // Returns once no callback can run.
  void Disconnect() {
    clients_.clear();
    event_loop_.reset();
  }

  // Callbacks post without a lock: a descheduled replay thread must not delay the next notice.
  void Post(std::function<void()> task, bool is_urgent = false) {
    ++unfinished_task_count_;
    inbox_.Push(std::move(task));
    if (is_urgent) Wake();
  }

  // Saves a wake-up by running the replay on the calling thread, unless another is running it.
  void Dispatch(std::function<void()> task) {
    const std::unique_lock lock(replay_mutex_, std::try_to_lock);
    Post(std::move(task), !lock);
    if (lock && RunTasks() < wake_time_) Wake();
  }

  [[nodiscard]] bool IsIdle() const { return unfinished_task_count_ == 0 && is_replay_idle_; }
  Replay& GetReplay() { return *replay_; }

  Time GetTime() override { return Clock::now(); }

  Result<CoflowSpec> CreateSpec(HostId host, const CoflowOptions& options) override {
    return clients_.at(host)->CreateSpec(options);
  }

  void PublishSpec(CoflowIndex coflow, const CoflowSpec& spec) override {
    if (pool_.publish_spec_) pool_.publish_spec_(spec);
    pool_.PostSpec(spec, options_.origin + pool_.trace_.coflows[coflow].start);
  }

  void Open(const ReplayRequest& request, const CoflowSpec& spec,
            std::vector<ExpectedFlow> flows) override {
    clients_.at(request.host)->OpenAsync(spec, std::move(flows), MakeUpdateCallback(request));
  }

  void Watch(const ReplayRequest& request, const CoflowSpec& spec) override {
    clients_.at(request.host)->Watch(spec, MakeUpdateCallback(request));
  }

  void Send(const ReplayRequest& request, const CoflowSpec& spec, FlowId flow_id, HostId receiver,
            FlowContent content) override {
    const auto send = [=, this, client = clients_.at(request.host)] {
      client->SendAsync(spec, flow_id,
                        content.size > kContentPeriod
                            ? pool_.file_sources_.at({request.coflow, flow_id})
                            : FlowSource::Borrow(content.GetChunk(), nullptr),
                        receiver, MakeResultCallback(request));
    };
    if (content.size <= kMaxInlineSendBytes) return send();
    asio::post(pool_.workers_, send);
  }

  void Release(const ReplayRequest& request, const CoflowSpec& spec) override {
    FlushEvents();  // A later process of this run must not read what this one released.
    clients_.at(request.host)->ReleaseAsync(spec, {}, MakeResultCallback(request));
  }

  void Read(const ReplayRequest& request, const CoflowSpec& spec) override {
    clients_.at(request.host)->ReadAsync(spec, {}, [this, request](Result<ReadResult> result) {
      const Time time = Clock::now();
      pool_.worker_tasks_.Push([this, request, time, result = std::move(result)] {
        const auto summary = result.map([&](const ReadResult& read) {
          return VerifyRead(pool_.trace_, options_.seed, request.coflow, request.host, read);
        });
        Post([=, this] { GetReplay().HandleRead(time, request.id, summary); });
      });
      ipc::SignalEvent(pool_.worker_event_.Get());
    });
  }

 private:
  Callback<StatusUpdate> MakeUpdateCallback(const ReplayRequest& request) {
    return [this, request](Result<StatusUpdate> update) {
      const Time time = Clock::now();
      Post([=, this, update = std::move(update)] {
        GetReplay().HandleUpdate(time, request.id, update);
      });
    };
  }

  Callback<> MakeResultCallback(const ReplayRequest& request) {
    return [this, id = request.id](Result<> result) {
      const Time time = Clock::now();
      Post([=, this, result = std::move(result)] { GetReplay().HandleResult(time, id, result); });
    };
  }

  void FlushEvents() {
    if (events_.events.empty()) return;
    pool_.recorder_.RecordBatch(events_.events);
    events_.events.clear();
  }

  void Wake() {
    std::unique_lock lock(mutex_);
    is_urgent_ = true;
    lock.unlock();
    wake_.notify_one();
  }

  // Returns the time of the replay's next request.
  Time RunTasks() {
    size_t task_count = 0;
    inbox_.Drain([&](const std::function<void()>& task) {
      task();
      ++task_count;
    });
    const Time next_time = GetReplay().Poll();
    is_replay_idle_ = GetReplay().IsIdle();
    unfinished_task_count_ -= task_count;
    return next_time;
  }

  void Run() {
    pthread_setname_np(pthread_self(), "coflow-replay");
    for (Time next_flush_time = Clock::now();;) {
      std::unique_lock replay_lock(replay_mutex_);
      const Time next_time = RunTasks();
      const Time now = Clock::now();
      if (is_stopping_) return FlushEvents();
      if (now >= next_flush_time) {
        FlushEvents();
        next_flush_time = now + kReplyPollInterval;
      }
      const Time wake_time = wake_time_ = std::min(next_time, now + kReplyPollInterval);
      replay_lock.unlock();
      std::unique_lock lock(mutex_);
      wake_.wait_until(lock, wake_time, [this] { return is_urgent_; });
      is_urgent_ = false;
    }
  }

  ReplayPool& pool_;
  ReplayOptions options_;

  std::mutex replay_mutex_;  // Held while the replay runs. Callbacks never take it.
  EventBuffer events_;
  std::unique_ptr<Replay> replay_;
  Time wake_time_;
  bool is_stopping_ = false;

  std::atomic<bool> is_replay_idle_ = false;
  std::atomic<size_t> unfinished_task_count_ = 0;
  Inbox<std::function<void()>> inbox_;

  std::mutex mutex_;
  std::condition_variable wake_;
  bool is_urgent_ = false;

  std::shared_ptr<EventLoop> event_loop_;
  absl::flat_hash_map<HostId, std::shared_ptr<Client>> clients_;
  std::thread thread_;
};

ReplayPool::ReplayPool(const Trace& trace, std::map<HostId, std::filesystem::path> socket_paths,
                       uint32_t thread_count, Recorder& recorder)
    : trace_(trace),
      socket_paths_(std::move(socket_paths)),
      recorder_(recorder),
      host_shards_(trace.host_count),
      workers_(std::max<size_t>(2, ListAllowedCpus().size() / 4)),
      worker_event_(eventfd(0, EFD_CLOEXEC)),
      forwarder_([this](const std::stop_token& stop) {
        const std::stop_callback wake(stop, [this] { ipc::SignalEvent(worker_event_.Get()); });
        while (!stop.stop_requested()) {
          ipc::ClearEvent(worker_event_.Get());  // Blocks.
          worker_tasks_.Drain(
              [this](std::function<void()>& task) { asio::post(workers_, std::move(task)); });
        }
      }) {
  if (thread_count == 0) thread_count = std::max<size_t>(1, ListAllowedCpus().size() / 2);
  size_t index = 0;
  for (const auto& [host, path] : socket_paths_) {
    if (index < thread_count) shards_.push_back(std::make_unique<Shard>(*this));
    host_shards_[host] = shards_[index++ % thread_count].get();
  }
}

ReplayPool::~ReplayPool() {
  for (const auto& shard : shards_) shard->Stop();
  forwarder_ = {};
  workers_.join();
  for (const auto& shard : shards_) shard->Disconnect();
}

Result<std::shared_ptr<Client>> ReplayPool::ConnectClient(HostId host) {
  const auto event_loop = host_shards_[host]->GetEventLoop();
  if (!event_loop) return tl::unexpected(event_loop.error());
  auto client = Client::Connect(socket_paths_.at(host), {.event_loop = *event_loop});
  if (!client) return tl::unexpected(client.error());
  if ((*client)->GetHostId() != host) {
    return MakeError(ErrorCode::kInvalidArgument, "the daemon at {} is host {}; expected host {}",
                     socket_paths_.at(host).string(), (*client)->GetHostId(), host);
  }
  return std::move(*client);
}

Result<> ReplayPool::Prepare(uint64_t seed, const std::filesystem::path& directory) {
  if (!worker_event_.IsOpen())
    return MakeError(ErrorCode::kResourceExhausted, "cannot create an eventfd");
  for (const auto& [host, path] : socket_paths_) {
    auto client = ConnectClient(host);
    if (!client) return tl::unexpected(client.error());
    host_shards_[host]->SetClient(host, std::move(*client));
  }
  std::ignore = FlowContent{}.GetChunk();  // Generates the pattern now.
  for (CoflowIndex coflow = 0; coflow < trace_.coflows.size(); ++coflow) {
    if (trace_.coflows[coflow].total_bytes <= kContentPeriod) continue;
    const auto flows = trace_.GetFlows(coflow);
    for (FlowId id = 0; id < flows.size(); ++id) {
      if (flows[id].bytes <= kContentPeriod || host_shards_[flows[id].sender] == nullptr) continue;
      const FlowContent content = FlowContent::Select(seed, coflow, id, flows[id].bytes);
      const auto path = directory / fmt::format("{}-{}", content.phase, content.size);
      std::error_code ignored;
      if (std::filesystem::file_size(path, ignored) != content.size) {
        if (auto written = content.WriteFile(path); !written) return written;
      }
      auto source = FlowSource::OpenFile(path);
      if (!source) return tl::unexpected(source.error());
      file_sources_[{coflow, id}] = std::move(*source);
    }
  }
  return {};
}

void ReplayPool::Start(const ReplayOptions& options, std::span<const Event> earlier_events,
                       std::span<const CoflowSpec> earlier_specs, SpecHandler publish_spec) {
  publish_spec_ = std::move(publish_spec);
  for (const CoflowSpec& spec : earlier_specs) {
    PostSpec(spec, options.origin + trace_.coflows[spec.id].start);
  }
  for (const auto& shard : shards_) shard->Start(options, earlier_events);
}

std::vector<ReplayPool::Shard*> ReplayPool::ListShards(CoflowIndex coflow) const {
  std::vector<Shard*> shards;
  for (const TraceFlow& flow : trace_.GetFlows(coflow)) {
    for (const HostId host : {flow.sender, flow.receiver}) {
      Shard* shard = host_shards_[host];
      if (shard != nullptr && !absl::c_linear_search(shards, shard)) shards.push_back(shard);
    }
    if (shards.size() == shards_.size()) break;
  }
  return shards;
}

void ReplayPool::PostSpec(const CoflowSpec& spec, Time start) {
  for (Shard* shard : ListShards(spec.id)) {
    shard->Post([=] { shard->GetReplay().HandleSpec(spec.id, spec, start); }, true);
  }
}

void ReplayPool::DeliverSpec(const CoflowSpec& spec, Time start) {
  for (Shard* shard : ListShards(spec.id)) {
    shard->Dispatch([=] { shard->GetReplay().HandleSpec(spec.id, spec, start); });
  }
}

void ReplayPool::StopClient(HostId host) {
  // Replies that are posted after the task are ignored, however late the shard runs it.
  const Time time = Clock::now();
  Shard* shard = host_shards_[host];
  shard->Post(
      [=] {
        shard->GetReplay().StopClient(host, time);
        shard->SetClient(host, nullptr);
      },
      true);
}

Result<> ReplayPool::StartClient(HostId host) {
  return ConnectClient(host).map([&](const std::shared_ptr<Client>& client) {
    Shard* shard = host_shards_[host];
    shard->Post(
        [=] {
          shard->SetClient(host, client);
          shard->GetReplay().StartClient(host);
        },
        true);
  });
}

bool ReplayPool::IsIdle() const {
  return std::ranges::all_of(shards_, [](const auto& shard) { return shard->IsIdle(); });
}

}  // namespace coflow
