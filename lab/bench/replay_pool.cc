#include "bench/replay_pool.h"

#include <absl/algorithm/container.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <asio/post.hpp>

#include "base/error.h"
#include "base/units.h"
#include "bench/cpu_placement.h"
#include "bench/host_job.h"

namespace coflow {
namespace {

class ReaderPayload final : public Payload {
 public:
  explicit ReaderPayload(FlowReader reader) : reader_(std::move(reader)) {}

  [[nodiscard]] uint64_t GetSize() const override { return reader_.GetSize(); }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return reader_.ReadBytes(offset, destination);
  }

 private:
  FlowReader reader_;
};

FlowData ConvertReadResult(const ReadResult& result) {
  FlowData data{.status = result.status};
  for (const FlowReader& reader : result.readers)
    data.flows.push_back(
        {.id = reader.GetId(), .payload = std::make_shared<ReaderPayload>(reader)});
  return data;
}

// Replies carry their own timestamps, so those that nothing urgent follows wake no thread.
constexpr Duration kReplyPollInterval = std::chrono::milliseconds(5);
// The checksum of a larger flow would delay the flows behind it.
constexpr uint64_t kMaxInlineSendBytes = 256 << 10;

}  // namespace

class ReplayPool::Shard final : public ReplayClient {
 public:
  explicit Shard(ReplayPool& pool) : pool_(pool), options_(pool.options_.replay) {}

  Result<std::shared_ptr<EventLoop>> GetEventLoop() {
    if (event_loop_) return event_loop_;
    return CreateEventLoop().map([&](const auto& event_loop) { return event_loop_ = event_loop; });
  }

  // Events of the new job count once SetJob has installed it.
  Result<std::shared_ptr<HostJob>> CreateJob(HostId host) {
    if (!wake_event_.IsOpen())
      return MakeError(ErrorCode::kResourceExhausted, "cannot create an eventfd");
    auto client = pool_.ConnectClient(host);
    if (!client) return tl::unexpected(client.error());
    const auto self = std::make_shared<std::weak_ptr<HostJob>>();
    auto job = std::make_shared<HostJob>(
        pool_.trace_, pool_.options_.replay, std::move(*client),
        [this, self](const Event& event) { PostGatherEvent(*self, event); });
    *self = job;
    return (pool_.options_.replay.job.uses_gathers ? job->Serve() : Result<>()).map([&] {
      return job;
    });
  }

  // Before Start, or on the shard's thread.
  void SetJob(HostId host, std::shared_ptr<HostJob> job) {
    if (job && replay_) job->GetCaller().Start(options_.origin, Clock::now() - options_.origin);
    jobs_[host] = std::move(job);
  }

  void Start(const ReplayStart& start) {
    options_.origin = start.origin;
    options_.first_open_time = start.first_open_time;
    options_.local_hosts.assign(pool_.trace_.host_count, false);
    for (const auto& [host, job] : jobs_) {
      options_.local_hosts[host] = true;
      job->GetCaller().Start(start.origin, start.restart_time);
    }
    replay_ = std::make_unique<Replay>(pool_.trace_, options_, *this, events_);
    for (const Event& event : start.earlier_events) {
      if (jobs_.contains(event.host)) replay_->RestoreEvent(event);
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
    jobs_.clear();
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
    return jobs_.at(host)->GetClient().CreateSpec(options);
  }

  void PublishSpec(CoflowIndex coflow, const CoflowSpec& spec) override {
    if (pool_.publish_spec_) pool_.publish_spec_(spec);
    pool_.PostSpec(spec, options_.origin + pool_.trace_.coflows[coflow].start);
  }

  void Open(const ReplayRequest& request, const CoflowSpec& spec,
            std::vector<ExpectedFlow> flows) override {
    jobs_.at(request.host)
        ->GetClient()
        .OpenAsync(spec, std::move(flows), MakeUpdateCallback(request));
  }

  void Watch(const ReplayRequest& request, const CoflowSpec& spec) override {
    jobs_.at(request.host)->GetClient().Watch(spec, MakeUpdateCallback(request));
  }

  void Send(const ReplayRequest& request, const CoflowSpec& spec, FlowId flow_id, HostId receiver,
            FlowContent content) override {
    const auto send = [=, this, job = jobs_.at(request.host)] {
      job->GetClient().SendAsync(spec, flow_id,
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
    jobs_.at(request.host)->GetClient().ReleaseAsync(spec, {}, MakeResultCallback(request));
  }

  void Read(const ReplayRequest& request, const CoflowSpec& spec) override {
    jobs_.at(request.host)
        ->GetClient()
        .ReadAsync(spec, {},
                   [this, request](Result<ReadResult> result) {
                     const Time time = Clock::now();
                     pool_.worker_tasks_.Push([this, request, time, result = std::move(result)] {
                       const auto summary = result.map([&](const ReadResult& read) {
                         return VerifyRead(pool_.trace_, options_.seed, request.coflow,
                                           request.host, ConvertReadResult(read));
                       });
                       Post([=, this] { GetReplay().HandleRead(time, request.id, summary); });
                     });
                     ipc::SignalEvent(pool_.worker_event_.Get());
                   },
                   {.use_readers = true});
  }

 private:
  // A gather's end wakes the shard's thread, which otherwise sleeps while no stored coflow runs.
  void PostGatherEvent(const std::weak_ptr<HostJob>& job, const Event& event) {
    Post(
        [=, this] {
          const std::shared_ptr<HostJob>& current_job = jobs_.at(event.host);
          if (current_job && current_job == job.lock()) events_.Record(event);
        },
        /*is_urgent=*/event.kind == EventKind::kGatherResult);
  }

  Callback<StatusUpdate> MakeUpdateCallback(const ReplayRequest& request) {
    return [this, request](Result<StatusUpdate> update) {
      const Time time = Clock::now();
      const bool precedes_read = update && update->status == Status::kComplete;
      Post([=, this,
            update = std::move(update)] { GetReplay().HandleUpdate(time, request.id, update); },
           /*is_urgent=*/precedes_read);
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
    pool_.options_.record_events(events_.events);
    events_.events.clear();
  }

  void Wake() { ipc::SignalEvent(wake_event_.Get()); }

  // Returns when to call it again.
  Time RunTasks() {
    size_t task_count = 0;
    inbox_.Drain([&](const std::function<void()>& task) {
      task();
      ++task_count;
    });
    const Time next_time = GetReplay().Poll();
    const Time now = Clock::now();
    const bool awaits_replies = GetReplay().HasLiveCoflows();
    if (!awaits_replies || now >= next_flush_time_) {
      FlushEvents();
      next_flush_time_ = now + kReplyPollInterval;
    }
    // Callers do not report that they are idle, so they are polled after the last arrival.
    const Time last_start = options_.origin + pool_.trace_.GetLastStart();
    const auto is_idle = [](const auto& entry) {
      return !entry.second || entry.second->GetCaller().IsIdle();
    };
    is_replay_idle_ =
        now >= last_start && GetReplay().IsIdle() && std::ranges::all_of(jobs_, is_idle);
    unfinished_task_count_ -= task_count;
    if (is_replay_idle_) return next_time;
    return std::min(next_time,
                    (awaits_replies ? now : std::max(now, last_start)) + kReplyPollInterval);
  }

  void Run() {
    pthread_setname_np(pthread_self(), "coflow-replay");
    while (true) {
      std::unique_lock replay_lock(replay_mutex_);
      const Time wake_time = wake_time_ = RunTasks();
      if (is_stopping_) return FlushEvents();
      replay_lock.unlock();
      const timespec timeout = ipc::MakeTimespec(std::max(wake_time - Clock::now(), Duration{}));
      pollfd request{.fd = wake_event_.Get(), .events = POLLIN};
      if (ppoll(&request, 1, &timeout, nullptr) > 0) ipc::ClearEvent(wake_event_.Get());
    }
  }

  ReplayPool& pool_;
  ReplayOptions options_;

  std::mutex replay_mutex_;  // Held while the replay runs. Callbacks never take it.
  EventBuffer events_;
  std::unique_ptr<Replay> replay_;
  Time wake_time_;
  Time next_flush_time_;
  bool is_stopping_ = false;

  std::atomic<bool> is_replay_idle_ = false;
  std::atomic<size_t> unfinished_task_count_ = 0;
  Inbox<std::function<void()>> inbox_;
  ipc::Descriptor wake_event_{eventfd(0, EFD_CLOEXEC)};

  std::shared_ptr<EventLoop> event_loop_;
  absl::flat_hash_map<HostId, std::shared_ptr<HostJob>> jobs_;
  std::thread thread_;
};

ReplayPool::ReplayPool(const Trace& trace, ReplayPoolOptions options,
                       std::unique_ptr<Client> embedded_client)
    : trace_(trace),
      options_(std::move(options)),
      embedded_client_(std::move(embedded_client)),
      host_shards_(trace.host_count),
      workers_(embedded_client_ ? 1 : std::max<size_t>(2, ListAllowedCpus().size() / 4)),
      worker_event_(eventfd(0, EFD_CLOEXEC)),
      forwarder_([this](const std::stop_token& stop) {
        const std::stop_callback wake(stop, [this] { ipc::SignalEvent(worker_event_.Get()); });
        while (!stop.stop_requested()) {
          ipc::ClearEvent(worker_event_.Get());  // Blocks.
          worker_tasks_.Drain(
              [this](std::function<void()>& task) { asio::post(workers_, std::move(task)); });
        }
      }) {
  const size_t thread_count = options_.thread_count > 0
                                  ? options_.thread_count
                                  : std::max<size_t>(1, ListAllowedCpus().size() / 2);
  size_t index = 0;
  for (const auto& [host, path] : options_.socket_paths) {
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

Result<std::unique_ptr<Client>> ReplayPool::ConnectClient(HostId host) {
  if (embedded_client_) return std::move(embedded_client_);
  const auto event_loop = host_shards_[host]->GetEventLoop();
  if (!event_loop) return tl::unexpected(event_loop.error());
  auto client = Client::Connect(options_.socket_paths.at(host), {.event_loop = *event_loop});
  if (!client) return tl::unexpected(client.error());
  if ((*client)->GetHostId() != host) {
    return MakeError(ErrorCode::kInvalidArgument, "the daemon at {} is host {}; expected host {}",
                     options_.socket_paths.at(host).string(), (*client)->GetHostId(), host);
  }
  return client;
}

Result<> ReplayPool::Prepare() {
  if (!worker_event_.IsOpen())
    return MakeError(ErrorCode::kResourceExhausted, "cannot create an eventfd");
  for (const auto& [host, path] : options_.socket_paths) {
    auto job = host_shards_[host]->CreateJob(host);
    if (!job) return tl::unexpected(job.error());
    host_shards_[host]->SetJob(host, std::move(*job));
  }
  std::ignore = GetContentPattern();  // Generates it now.
  return PrepareFileSources();
}

Result<> ReplayPool::PrepareFileSources() {
  for (CoflowIndex coflow = 0; coflow < trace_.coflows.size(); ++coflow) {
    if (trace_.coflows[coflow].is_gather || trace_.coflows[coflow].total_bytes <= kContentPeriod)
      continue;
    const auto flows = trace_.GetFlows(coflow);
    for (FlowId id = 0; id < flows.size(); ++id) {
      if (flows[id].bytes <= kContentPeriod || host_shards_[flows[id].sender] == nullptr) continue;
      const FlowContent content =
          FlowContent::Select(options_.replay.seed, coflow, id, flows[id].bytes);
      const auto path =
          options_.source_directory / fmt::format("{}-{}", content.phase, content.size);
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

void ReplayPool::Start(const ReplayStart& start, SpecHandler publish_spec) {
  publish_spec_ = std::move(publish_spec);
  for (const CoflowSpec& spec : start.earlier_specs) {
    PostSpec(spec, start.origin + trace_.coflows[spec.id].start);
  }
  for (const auto& shard : shards_) shard->Start(start);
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
        shard->SetJob(host, nullptr);
      },
      true);
}

Result<> ReplayPool::StartClient(HostId host) {
  Shard* shard = host_shards_[host];
  return shard->CreateJob(host).map([&](const std::shared_ptr<HostJob>& job) {
    shard->Post(
        [=] {
          shard->SetJob(host, job);
          shard->GetReplay().StartClient(host);
        },
        true);
  });
}

bool ReplayPool::IsIdle() const {
  return std::ranges::all_of(shards_, [](const auto& shard) { return shard->IsIdle(); });
}

}  // namespace coflow
