// Replays some hosts' part of a trace through the client library, on threads of this process. Each
// thread runs one Replay of stored coflows for a share of the hosts, whose payloads are prepared
// and verified on other threads. Gathers run in the clients' callbacks; see host_job.h.
#pragma once

#include <asio/thread_pool.hpp>
#include <map>
#include <thread>

#include "bench/job_pool.h"
#include "client/inbox.h"
#include "ipc/descriptor.h"

namespace coflow {

struct ReplayPoolOptions {
  ReplayOptions replay;  // ReplayPool::Start sets its times.
  // The daemon of each host that has a job here.
  std::map<HostId, std::filesystem::path> socket_paths;
  uint32_t thread_count = 0;               // 0: half of the CPUs.
  std::filesystem::path source_directory;  // Gets a file for each flow above kContentPeriod.
  // Thread-safe. It returns once the events would survive the death of this process.
  std::function<void(std::span<const Event>)> record_events;
};

class ReplayPool final : public JobPool {
 public:
  // With `embedded_client`, the pool has one host, whose job uses that client.
  ReplayPool(const Trace& trace, ReplayPoolOptions options,
             std::unique_ptr<Client> embedded_client = nullptr);
  ReplayPool(const ReplayPool&) = delete;
  ReplayPool& operator=(const ReplayPool&) = delete;
  ~ReplayPool() override;

  Result<> Prepare() override;
  void Start(const ReplayStart& start, SpecHandler publish_spec) override;
  void DeliverSpec(const CoflowSpec& spec, Time start) override;
  [[nodiscard]] bool IsIdle() const override;

  // Ends the job of a host that has a daemon, and starts a new one. Thread-safe after Start.
  void StopClient(HostId host);
  Result<> StartClient(HostId host);

 private:
  class Shard;

  Result<std::unique_ptr<Client>> ConnectClient(HostId host);
  Result<> PrepareFileSources();
  // The shards of the coflow's local senders and receivers.
  [[nodiscard]] std::vector<Shard*> ListShards(CoflowIndex coflow) const;
  void PostSpec(const CoflowSpec& spec, Time start);

  const Trace& trace_;
  ReplayPoolOptions options_;
  std::unique_ptr<Client> embedded_client_;  // Until Prepare.
  SpecHandler publish_spec_;
  std::map<std::pair<CoflowIndex, FlowId>, FlowSource> file_sources_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<Shard*> host_shards_;  // Indexed by HostId; null for a host elsewhere.
  asio::thread_pool workers_;
  // Posting to `workers_` can block until a descheduled worker has run, which would delay a
  // client's notices. So callbacks leave their tasks here, and `forwarder_` posts them.
  Inbox<std::function<void()>> worker_tasks_;
  ipc::Descriptor worker_event_;
  std::jthread forwarder_;
};

}  // namespace coflow
