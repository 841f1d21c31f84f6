#include "testbed.h"

#include <sched.h>

#include <asio/post.hpp>

#include "base/error.h"
#include "bench/allowed_cpus.h"

namespace coflow {
namespace {

constexpr uint32_t kLeafHostCount = 10;
constexpr uint32_t kMaxEventLoopCount = 24;

// `thread_id` 0 is the calling thread.
void BindThread(pid_t thread_id, std::span<const int> cpus) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(thread_id, sizeof set, &set);
}

void BindProcess(pid_t process_id, std::span<const int> cpus) {
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    BindThread(std::stoi(task.path().filename()), cpus);
  }
}

bool Contains(HostRange range, HostId host) {
  return host >= range.first && host < range.first + range.count;
}

// Returns true for the last update.
template <typename Update>
bool ApplyUpdate(QueryResult& result, Duration timeout, const Result<Update>& update) {
  const bool is_timely = Clock::now() < result.start_time + timeout;
  if (!update) {
    result.has_timely_notice |= is_timely;
    result.is_unknown = update.error().code == ErrorCode::kOutcomeUnknown;
    return true;
  }
  result.is_admitted |= update->status == Status::kAdmitted;
  result.has_timely_notice |= is_timely && (update->at_risk || update->status >= Status::kDemoted);
  result.is_on_time = is_timely && update->status == Status::kComplete;
  result.is_shed = update->miss_reason == MissReason::kRefused;
  return IsTerminal(update->status);
}

}  // namespace

Result<> Testbed::StartCluster(const LocalClusterOptions& options) {
  static const std::vector<int> kCpus = ListAllowedCpus();
  if (kCpus.size() < scenario_.slow_cpu_count + 2) {
    return MakeError(ErrorCode::kInvalidArgument, "scenario {} needs {} CPUs, got {}",
                     scenario_.name, scenario_.slow_cpu_count + 2, kCpus.size());
  }
  const auto slow_cpus = std::span(kCpus).first(scenario_.slow_cpu_count);
  BindThread(0, std::span(kCpus).subspan(slow_cpus.size()));
  auto cluster = LocalCluster::Start(options);
  if (!cluster) return tl::unexpected(cluster.error());
  cluster_ = std::move(*cluster);
  for (const HostId host : cluster_->GetHosts()) {
    if (Contains(scenario_.slow_hosts, host)) BindProcess(cluster_->GetProcessId(host), slow_cpus);
  }
  for (size_t index = 0; index < slow_cpus.size() * scenario_.busy_loop_count; ++index) {
    busy_loops_.emplace_back([slow_cpus](const std::stop_token& token) {
      BindThread(0, slow_cpus);
      while (!token.stop_requested()) {
      }
    });
  }
  if (!options.shape_links) return {};
  const auto send_command = [&](AdminCommand command, const nlohmann::json& arguments) {
    return CallDaemon(cluster_->GetSocketPath(0), command, arguments.dump()).map([](auto&&) {});
  };
  return scenario_.path_mbps > 0
             ? send_command(AdminCommand::kSetImpairments, {{"path_mbps", scenario_.path_mbps}})
             : send_command(AdminCommand::kSetDiskFaults,
                            {{"bytes_per_second", scenario_.disk_bytes_per_second}});
}

Result<> Testbed::Start(const std::filesystem::path& daemon_path,
                        const std::filesystem::path& data_root) {
  const uint32_t host_count = std::max(scenario_.leads.first + scenario_.leads.count,
                                       scenario_.senders.first + scenario_.senders.count) +
                              (scenario_.handler == HandlerKind::kNested ? kLeafHostCount : 0);
  content_ = std::make_shared<std::vector<std::byte>>(
      std::max(scenario_.reply_size, scenario_.hot_reply_size) + scenario_.shard_count);
  for (std::byte& byte : *content_) byte = static_cast<std::byte>(random_());
  for (uint32_t index = 0; index < scenario_.shard_count; ++index) {
    sources_.push_back(FlowSource::Copy(GetReplyBytes(index)));
  }
  Result<> result =
      StartCluster({.host_count = host_count,
                    .link_mbps = 10'000,
                    .shape_links = scenario_.path_mbps > 0 || scenario_.disk_bytes_per_second > 0,
                    .data_root = data_root,
                    .daemon_path = daemon_path});
  std::vector<std::shared_ptr<EventLoop>> loops;
  for (HostId host = 0; result && host < host_count; ++host) {
    if (host < kMaxEventLoopCount) loops.push_back(CreateEventLoop().value_or(nullptr));
    result = Client::Connect(cluster_->GetSocketPath(host),
                             {.event_loop = loops[host % kMaxEventLoopCount]})
                 .and_then([&](std::unique_ptr<Client> client) {
                   clients_.push_back(std::move(client));
                   return StartServices(host);
                 });
  }
  return result;
}

std::vector<HostId> Testbed::ListBottleneckHosts() const {
  std::vector<HostId> hosts = cluster_->GetHosts();
  if (scenario_.slow_hosts.count > 0) {
    std::erase_if(hosts, [&](HostId host) { return !Contains(scenario_.slow_hosts, host); });
  }
  return hosts;
}

std::span<const std::byte> Testbed::GetReplyBytes(uint32_t shard_index) const {
  const bool is_hot = shard_index == 0 && scenario_.hot_reply_size > 0;
  return std::span(*content_).subspan(shard_index,
                                      is_hot ? scenario_.hot_reply_size : scenario_.reply_size);
}

void Testbed::CheckReply(uint32_t shard_index, std::span<const std::byte> bytes) {
  const std::span<const std::byte> expected = GetReplyBytes(shard_index);
  wrong_reply_count_ += bytes.size() != expected.size() ||
                        std::memcmp(bytes.data(), expected.data(), bytes.size()) != 0;
}

Result<> Testbed::StartServices(HostId host) {
  Client& client = *clients_[host];
  const auto reply = [this](const Request& request) {
    request.Reply(Buffer::Borrow(GetReplyBytes(request.GetShardIndex()), content_));
  };
  const auto sleep_and_reply = [reply, time = scenario_.handler_time](const Request& request) {
    std::this_thread::sleep_for(time);
    reply(request);
  };
  Result<> result = client.Serve(std::string(kOtherService), reply);
  if (!result) return result;
  switch (scenario_.handler) {
    case HandlerKind::kImmediate:
      return client.Serve("query", reply);
    case HandlerKind::kBlocking:
      return client.Serve("query", sleep_and_reply);
    case HandlerKind::kOwnThread:
      return client.Serve("query", [sleep_and_reply, &thread = job_threads_.emplace_back(1)](
                                       const Request& request) {
        asio::post(thread, [sleep_and_reply, request] { sleep_and_reply(request); });
      });
    case HandlerKind::kNested:
      break;
  }
  if (Contains(scenario_.senders, host)) {
    return client.Serve("query", std::bind_front(&Testbed::HandleNestedRequest, this, host));
  }
  // Each aggregator has its own leaves, which are services of the leaf hosts.
  for (uint32_t index = 0; result && index < scenario_.senders.count; ++index) {
    result = client.Serve(fmt::format("leaf{}", scenario_.senders.first + index), sleep_and_reply);
  }
  return result;
}

void Testbed::HandleNestedRequest(HostId host, const Request& request) {
  GatherOptions options{.service = fmt::format("leaf{}", host), .parent = &request};
  for (uint32_t index = 0; index < scenario_.shard_count; ++index) {
    options.shards.push_back({static_cast<HostId>(
        scenario_.senders.first + scenario_.senders.count + index % kLeafHostCount)});
  }
  clients_[host]->GatherAsync(options, nullptr, [this, request](Result<GatherUpdate> update) {
    if (update && update->status == Status::kComplete) {
      request.Reply(Buffer::Borrow(GetReplyBytes(request.GetShardIndex()), content_));
    } else if (!update || IsTerminal(update->status)) {
      request.Fail({ErrorCode::kMissed, "the nested gather missed"});
    }
  });
}

std::vector<HostId> Testbed::DrawSenders() {
  const HostRange range = scenario_.senders;
  const uint32_t offset = random_() % range.count;
  std::vector<HostId> senders(scenario_.shard_count);
  for (uint32_t index = 0; index < senders.size(); ++index) {
    senders[index] = range.first + (offset + index) % range.count;
  }
  if (scenario_.hot_reply_size > 0) senders.front() = 0;
  return senders;
}

void Testbed::StartQuery(Duration timeout, ResultCallback on_result) {
  if (is_stored_) return StartStoredCoflow(timeout, on_result);
  StartGather({.service = "query", .timeout = timeout}, DrawSenders(), std::move(on_result));
}

void Testbed::StartOtherGather(Duration timeout, ResultCallback on_result) {
  StartGather({.service = std::string(kOtherService), .timeout = timeout}, DrawSenders(),
              std::move(on_result));
}

void Testbed::StartGather(GatherOptions options, const std::vector<HostId>& senders,
                          ResultCallback on_result) {
  for (const HostId sender : senders) options.shards.push_back({sender});
  clients_[DrawHost(scenario_.leads)]->GatherAsync(
      options,
      [this](const Reply& reply) {
        if (!reply.error) CheckReply(reply.shard_index, reply.payload);
        std::this_thread::sleep_for(scenario_.callback_time);
      },
      [result = QueryResult{Clock::now()}, timeout = options.timeout,
       on_result = std::move(on_result)](const Result<GatherUpdate>& update) mutable {
        if (ApplyUpdate(result, timeout, update)) on_result(result);
      });
}

// The senders start at once, without waiting for the lead's decision.
void Testbed::StartStoredCoflow(Duration timeout, const ResultCallback& on_result) {
  const HostId lead = DrawHost(scenario_.leads);
  Client& client = *clients_[lead];
  CoflowOptions options{.id = ++last_id_, .timeout = timeout};
  for (const HostId sender : DrawSenders()) {
    options.flows.push_back({options.flows.size(), lead, sender});
  }
  QueryResult result{Clock::now()};
  const Result<CoflowSpec> spec = client.CreateSpec(options);
  if (!spec) return on_result(result);
  const auto check_and_release = [this, &client, spec = *spec](const Result<ReadResult>& read) {
    if (!read) return;
    for (const ReceivedFlow& flow : read->flows) CheckReply(flow.id, flow.bytes);
    client.ReleaseAsync(spec, {}, [](const Result<>& /*released*/) {});
  };
  client.OpenAsync(*spec, options.flows, [=, &client](const Result<StatusUpdate>& update) mutable {
    if (!ApplyUpdate(result, timeout, update)) return;
    if (update && update->status == Status::kComplete) {
      client.ReadAsync(*spec, {}, check_and_release);
    }
    on_result(result);
  });
  for (const ExpectedFlow& flow : options.flows) {
    clients_[flow.sender]->SendAsync(*spec, flow.id, sources_[flow.id], lead,
                                     [](const Result<>& /*sent*/) {});
  }
}

}  // namespace coflow
