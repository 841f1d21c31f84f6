#include "process_fleet.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "cluster/cluster_files.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr const char* kService = "search";
constexpr size_t kSampleCount = 1 << 18;  // Of the ring of recent gathers.
constexpr Duration kStartupTime = 3s;     // For the handshakes.
constexpr Duration kWarmUpTime = 2s;

template <typename T>
T GetValue(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

// A request is this header and the id of each shard.
struct RequestHeader {
  uint64_t query_seed = 0;
  uint64_t sample_index = 0;
};

}  // namespace

struct ProcessFleet::SharedState {
  struct Sample {
    Time start_time;
    HostId lead = 0;
    uint32_t call_count = 0;
    std::atomic<uint32_t> run_count;
    std::atomic<uint32_t> corrupt_count;
    std::atomic<bool> is_on_time;
    std::atomic<bool> is_shed;
  };

  Time load_start_time;
  std::atomic<double> factor;
  std::array<std::atomic<HostFaultKind>, kMaxTestHostCount> faults;
  std::atomic<uint64_t> sample_count;
  std::array<Sample, kSampleCount> samples;
};

class ProcessFleet::Host {
 public:
  Host(const ProcessFleet& fleet, HostId id)
      : fleet_(fleet),
        shared_(*fleet.shared_),
        id_(id),
        sampler_(HashValues(fleet.load_.seed, id, shared_.sample_count)),
        client_(GetValue(Client::StartEmbedded(
            {.cluster_file = fleet.cluster_file_, .host = std::to_string(id)}))) {}

  [[noreturn]] void Run() {
    if (id_ < fleet_.load_.host_count) {
      COFLOW_CHECK(client_
                       ->Serve(kService, [this](Request request) { HandleRequest(request); },
                               {.thread_count = fleet_.load_.worker_count})
                       .has_value());
    }
    if (fleet_.workload_.IsLead(id_))
      ScheduleQuery(std::max(shared_.load_start_time, Clock::now()));
    while (true) pause();
  }

 private:
  [[nodiscard]] std::string MakeReply(uint64_t query_seed, uint32_t shard_index) const {
    std::string reply = std::to_string(HashValues(query_seed, shard_index));
    reply.resize(fleet_.load_.reply_bytes, reply.back());
    return reply;
  }
  void HandleRequest(Request& request) {
    const std::byte* bytes = request.GetPayload().GetBytes().data();
    RequestHeader header;
    uint32_t shard_id = 0;
    std::memcpy(&header, bytes, sizeof header);
    std::memcpy(&shard_id, bytes + sizeof header + request.GetShardIndex() * sizeof shard_id,
                sizeof shard_id);
    ++shared_.samples[header.sample_index].run_count;
    const HostFaultKind fault = shared_.faults[id_];
    std::this_thread::sleep_for(
        SlowHostWorkload::ScaleTime(fleet_.workload_.GetHandlerTime(header.query_seed, shard_id),
                                    fault == HostFaultKind::kSlow ? shared_.factor.load() : 1));
    while (shared_.faults[id_] == HostFaultKind::kStuck) std::this_thread::sleep_for(10ms);
    if (fault == HostFaultKind::kFailing) return request.Fail({ErrorCode::kInternal, "failed"});
    request.Reply(MakeReply(header.query_seed, request.GetShardIndex()));
  }
  void ScheduleQuery(Time previous_time) {
    const Time time = previous_time + fleet_.workload_.DrawInterval(sampler_);
    client_->RunAt(time, [this, time] {
      StartQuery(time);
      ScheduleQuery(time);
    });
  }
  void StartQuery(Time start_time) {
    const SlowHostQuery query = fleet_.workload_.DrawQuery(sampler_);
    const RequestHeader header{query.seed, shared_.sample_count++ % kSampleCount};
    auto* sample = new (&shared_.samples[header.sample_index])
        SharedState::Sample{start_time, id_, static_cast<uint32_t>(query.shard_ids.size())};
    const Bytes header_bytes = std::as_bytes(std::span(&header, 1));
    const Bytes id_bytes = std::as_bytes(std::span(query.shard_ids));
    std::vector<std::byte> request(header_bytes.begin(), header_bytes.end());
    request.insert(request.end(), id_bytes.begin(), id_bytes.end());
    GatherOptions options{.service = kService,
                          .request = request,
                          .timeout = start_time + query.timeout - Clock::now()};
    if (options.timeout <= Duration::zero()) return;
    for (const uint32_t id : query.shard_ids)
      options.shards.push_back(fleet_.workload_.ListReplicas(id));
    client_->GatherAsync(
        options,
        [this, sample, seed = query.seed](const Reply& reply) {
          sample->corrupt_count +=
              !reply.error && reply.payload.GetText() != MakeReply(seed, reply.shard_index);
        },
        [sample](const Result<GatherUpdate>& update) {
          if (!update) return;
          sample->is_on_time = update->status == Status::kComplete;
          sample->is_shed = update->miss_reason == MissReason::kRefused;
        });
  }

  const ProcessFleet& fleet_;
  SharedState& shared_;
  const HostId id_;
  Sampler sampler_;
  std::unique_ptr<Client> client_;
};

ProcessFleet::ProcessFleet(const SlowHostLoad& load)
    : load_(load),
      workload_(load),
      directory_(GetValue(CreateTemporaryDirectory(std::filesystem::temp_directory_path()))),
      process_ids_(workload_.GetTotalHostCount()) {
  LocalClusterOptions options;
  options.host_count = workload_.GetTotalHostCount();
  options.link_mbps = 10'000;
  options.shape_links = false;
  cluster_file_ = GetValue(WriteClusterFiles(GetValue(BuildTestConfig(options)), directory_));
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  COFLOW_CHECK(memory != MAP_FAILED);
  shared_ = new (memory) SharedState{Clock::now() + kStartupTime};
  for (HostId host = 0; host < workload_.GetTotalHostCount(); ++host) StartHost(host);
  std::this_thread::sleep_until(shared_->load_start_time + kWarmUpTime);
}

ProcessFleet::~ProcessFleet() {
  for (HostId host = 0; host < workload_.GetTotalHostCount(); ++host) StopHost(host);
  while (wait(nullptr) > 0) {
  }
  munmap(shared_, sizeof(SharedState));
  std::filesystem::remove_all(directory_);
}

void ProcessFleet::StartHost(HostId host) {
  // The previous process must have released the host's port.
  if (process_ids_[host] > 0) waitpid(process_ids_[host], nullptr, 0);
  process_ids_[host] = fork();
  COFLOW_CHECK(process_ids_[host] >= 0);
  if (process_ids_[host] > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Host(*this, host).Run();
}

void ProcessFleet::StopHost(HostId host) { kill(process_ids_[host], SIGKILL); }

void ProcessFleet::SetFault(const HostFault& fault, HostId host, bool is_active) {
  shared_->faults[host] = is_active ? fault.kind : HostFaultKind::kNone;
  if (fault.kind == HostFaultKind::kKilled) is_active ? StopHost(host) : StartHost(host);
  if (fault.kind == HostFaultKind::kPaused) kill(process_ids_[host], is_active ? SIGSTOP : SIGCONT);
}

SlowHostResult ProcessFleet::RunFault(const HostFault& fault) {
  const uint64_t first_sample = shared_->sample_count;
  const Time start_time = Clock::now() + load_.max_timeout;
  shared_->factor = fault.factor;
  for (int64_t phase = 0; phase <= fault.phase_count; ++phase) {
    std::this_thread::sleep_until(start_time + phase * fault.GetPhaseTime());
    if (phase > 0) {
      for (const HostId host : fault.ListVictims(phase - 1, load_.host_count))
        SetFault(fault, host, false);
    }
    if (phase == fault.phase_count) break;
    for (const HostId host : fault.ListVictims(phase, load_.host_count))
      SetFault(fault, host, true);
  }
  std::this_thread::sleep_until(start_time + fault.duration + HostFault::kAftermath +
                                load_.max_timeout);
  const uint64_t end_sample = shared_->sample_count;
  COFLOW_CHECK(end_sample - first_sample < kSampleCount);
  SlowHostResult result;
  for (uint64_t index = first_sample; index < end_sample; ++index) {
    const SharedState::Sample& sample = shared_->samples[index % kSampleCount];
    if (!fault.CountsGather(sample.lead, sample.start_time - start_time, load_.host_count))
      continue;
    ++result.gather_count;
    result.on_time_count += sample.is_on_time;
    result.shed_count += sample.is_shed;
    result.call_count += sample.call_count;
    result.run_count += sample.run_count;
    result.corrupt_count += sample.corrupt_count;
  }
  return result;
}

}  // namespace coflow
