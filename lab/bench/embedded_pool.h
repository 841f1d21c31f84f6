// The jobs of `coflow bench --embedded`. Each runs with its node in a process of its own (see
// lab/bench_host), which LocalCluster starts, kills and restarts like a daemon. This class records
// their events and carries the specs of stored coflows between them, as a job's RPC would.
#pragma once

#include <asio/thread_pool.hpp>
#include <map>

#include "bench/host_channel.h"
#include "bench/recorder.h"

namespace coflow {

class EmbeddedPool final : public JobPool {
 public:
  // With `expect_restarts`, the pool
  // keeps what a restarted job needs to continue its stored coflows.
  EmbeddedPool(const Trace& trace, Recorder& recorder, bool expect_restarts)
      : trace_(trace), recorder_(recorder), expect_restarts_(expect_restarts) {}
  EmbeddedPool(const EmbeddedPool&) = delete;
  EmbeddedPool& operator=(const EmbeddedPool&) = delete;
  ~EmbeddedPool() override;

  // Call Listen before the hosts' processes start, and SetCluster after that.
  Result<> Listen(const std::filesystem::path& socket_path);
  void SetCluster(const LocalCluster& cluster) { cluster_ = &cluster; }

  Result<> Prepare() override;
  void Start(const ReplayStart& start, SpecHandler publish_spec) override;
  void DeliverSpec(const CoflowSpec& spec, Time start) override;
  [[nodiscard]] bool IsIdle() const override;

 private:
  struct Host {
    std::shared_ptr<HostChannel> channel;  // Null while the process is not ready.
    uint64_t sent_spec_count = 0;
    bool is_idle = false;
    Duration last_event_time{};
    // For the host's next process.
    std::vector<Event> events;
    std::vector<CoflowSpec> specs;
  };

  // Runs `function` on the pool's thread, which alone uses the mutable members, and waits for it.
  template <typename Function>
  auto RunOnThread(Function function) const;
  void Accept();
  void HandleMessage(Host& host, const HostMessage& message);
  void HandleClose(HostId host_id);
  void SendStart(const Host& host, Duration restart_time);
  // The senders and receivers of `coflow` that run on this machine.
  std::vector<Host*> ListHosts(CoflowIndex coflow);
  void SendSpec(const CoflowSpec& spec, Time start);

  const Trace& trace_;
  Recorder& recorder_;
  const bool expect_restarts_;
  const LocalCluster* cluster_ = nullptr;
  mutable asio::thread_pool thread_{1};
  asio::local::stream_protocol::acceptor acceptor_{thread_};
  std::map<HostId, Host> hosts_;
  std::optional<Time> origin_;
  SpecHandler publish_spec_;
};

}  // namespace coflow
