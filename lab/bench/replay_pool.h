// Replays the local hosts' part of a trace through the client library. Each thread runs one Replay
// for a share of the hosts; payloads are prepared and verified on other threads.
#pragma once

#include <asio/thread_pool.hpp>
#include <map>
#include <thread>

#include "bench/recorder.h"
#include "client/inbox.h"
#include "harness/replay.h"

namespace coflow {

class ReplayPool {
 public:
  using SpecHandler = std::function<void(const CoflowSpec&)>;

  // `socket_paths` has an entry for each local host. A `thread_count` of 0 means half of the CPUs.
  ReplayPool(const Trace& trace, std::map<HostId, std::filesystem::path> socket_paths,
             uint32_t thread_count, Recorder& recorder);
  ReplayPool(const ReplayPool&) = delete;
  ReplayPool& operator=(const ReplayPool&) = delete;
  // Requests that are still unfinished get no reply in the history.
  ~ReplayPool();

  // Connects the clients, and writes the flows above kContentPeriod to files in `directory`.
  Result<> Prepare(uint64_t seed, const std::filesystem::path& directory);
  // `earlier_events` and `earlier_specs` are those of an earlier process of this run.
  // `publish_spec`, if set, gets each spec that a local lead creates, on any thread.
  void Start(const ReplayOptions& options, std::span<const Event> earlier_events,
             std::span<const CoflowSpec> earlier_specs, SpecHandler publish_spec);

  // These are thread-safe after Start.
  // DeliverSpec may run the replay, and so call `publish_spec`, on the calling thread.
  void DeliverSpec(const CoflowSpec& spec, Time start);
  void StopClient(HostId host);
  Result<> StartClient(HostId host);
  [[nodiscard]] bool IsIdle() const;

 private:
  class Shard;

  Result<std::shared_ptr<Client>> ConnectClient(HostId host);
  // The shards of the coflow's local senders and receivers.
  [[nodiscard]] std::vector<Shard*> ListShards(CoflowIndex coflow) const;
  void PostSpec(const CoflowSpec& spec, Time start);

  const Trace& trace_;
  const std::map<HostId, std::filesystem::path> socket_paths_;
  Recorder& recorder_;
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
