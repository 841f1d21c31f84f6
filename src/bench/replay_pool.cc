#include "bench/replay_pool.h"

#include <asio/post.hpp>
#include <condition_variable>

#include "base/error.h"
#include "base/units.h"
#include "bench/cpu_placement.h"

namespace coflow {
namespace {

// Replies carry their own timestamps and nothing urgent follows them, so they wake no thread.
constexpr Duration kReplyPollInterval = std::chrono::milliseconds(5);
constexpr Duration kForwardingInterval = std::chrono::milliseconds(1);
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
    if (!is_urgent) return;
    std::unique_lock lock(mutex_);
    is_urgent_ = true;
    lock.unlock();
    wake_.notify_one();
  }

  [[nodiscard]] bool IsIdle() const { return unfinished_task_count_ == 0 && is_replay_idle_; }
  Replay& GetReplay() { return *replay_; }

  Time GetTime() override { return Clock::now(); }

  Result<CoflowSpec> CreateSpec(HostId host, const CoflowOptions& options) override {
    return clients_.at(host)->CreateSpec(options);
  }

  void PublishSpec(CoflowIndex coflow, const CoflowSpec& spec) override {
    if (pool_.publish_spec_) pool_.publish_spec_(spec);
    pool_.DeliverSpec(spec, options_.origin + pool_.trace_.coflows[coflow].start);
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
      callback_monitor_.Sample(time);
      pool_.worker_tasks_.Push([this, request, time, result = std::move(result)] {
        const auto summary = result.map([&](const ReadResult& read) {
          return VerifyRead(pool_.trace_, options_.seed, request.coflow, request.host, read);
        });
        Post([=, this] { GetReplay().HandleRead(time, request.id, summary); });
      });
    });
  }

 private:
  Callback<StatusUpdate> MakeUpdateCallback(const ReplayRequest& request) {
    const Time deadline = options_.origin + pool_.trace_.coflows[request.coflow].GetDeadline();
    return [this, request, deadline](Result<StatusUpdate> update) {
      const Time time = Clock::now();
      callback_monitor_.Sample(time);
      const Duration wait = time > deadline ? callback_monitor_.MeasureWait() : Duration{};
      Post([=, this, update = std::move(update)] {
        if (wait > Duration::zero())
          events_.RecordStall(time - options_.origin, request.host, wait);
        GetReplay().HandleUpdate(time, request.id, update);
      });
    };
  }

  Callback<> MakeResultCallback(const ReplayRequest& request) {
    return [this, id = request.id](Result<> result) {
      const Time time = Clock::now();
      callback_monitor_.Sample(time);
      Post([=, this, result = std::move(result)] { GetReplay().HandleResult(time, id, result); });
    };
  }

  void FlushEvents() {
    if (events_.events.empty()) return;
    pool_.recorder_.RecordBatch(events_.events);
    events_.events.clear();
  }

  void Run() {
    pthread_setname_np(pthread_self(), "coflow-replay");
    Time next_time = Clock::now();
    Time next_flush_time = next_time;
    while (!is_stopping_) {
      std::unique_lock lock(mutex_);

      wake_.wait_until(lock, std::min(next_time, Clock::now() + kReplyPollInterval),
                       [this] { return is_urgent_; });
      is_urgent_ = false;
      lock.unlock();
      size_t task_count = 0;
      inbox_.Drain([&](const std::function<void()>& task) {
        task();
        ++task_count;
      });
      next_time = GetReplay().Poll();
      is_replay_idle_ = GetReplay().IsIdle();
      unfinished_task_count_ -= task_count;
      if (const Time now = Clock::now(); now >= next_flush_time) {
        FlushEvents();
        next_flush_time = now + kReplyPollInterval;
      }
    }
    FlushEvents();
  }

  ReplayPool& pool_;
  ReplayOptions options_;
  EventBuffer events_;
  std::unique_ptr<Replay> replay_;
  RunQueueMonitor callback_monitor_;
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
      forwarder_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          worker_tasks_.Drain(
              [this](std::function<void()>& task) { asio::post(workers_, std::move(task)); });
          std::this_thread::sleep_for(kForwardingInterval);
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
    DeliverSpec(spec, options.origin + trace_.coflows[spec.id].start);
  }
  for (const auto& shard : shards_) shard->Start(options, earlier_events);
}

void ReplayPool::DeliverSpec(const CoflowSpec& spec, Time start) {
  absl::flat_hash_set<Shard*> shards;
  for (const TraceFlow& flow : trace_.GetFlows(spec.id)) {
    for (const HostId host : {flow.sender, flow.receiver}) {
      Shard* shard = host_shards_[host];
      if (shard == nullptr || !shards.insert(shard).second) continue;
      shard->Post([=] { shard->GetReplay().HandleSpec(spec.id, spec, start); }, true);
    }
    if (shards.size() == shards_.size()) break;
  }
}

void ReplayPool::StopClient(HostId host) {
  Shard* shard = host_shards_[host];
  shard->Post(
      [=] {
        shard->GetReplay().StopClient(host);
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
