// The process of one host in `coflow bench --embedded`: a node, and the job that replays the host's
// part of the trace through it. It runs until SIGTERM. EmbeddedPool is the other end of its
// channel.
#include <CLI/CLI.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>

#include "bench/host_channel.h"
#include "bench/replay_pool.h"
#include "bench/shared_workload.h"
#include "daemon/heap.h"
#include "runtime/embedded_node.h"

namespace coflow {
namespace {

constexpr Duration kIdlePollInterval = std::chrono::milliseconds(100);

struct EmbeddedHostOptions {
  RuntimeOptions node;
  std::filesystem::path source_directory;  // Holds the shared workload and large payloads.
  std::filesystem::path channel_path;
};

class EmbeddedHost {
 public:
  EmbeddedHost(const EmbeddedHostOptions& options, const SharedWorkload& workload)
      : options_(options), workload_(workload) {}

  Result<> Run() {
    auto client = StartEmbeddedClient(options_.node);
    if (!client) return tl::unexpected(client.error());
    const HostId host = (*client)->GetHostId();
    const auto send_events = [this](std::span<const Event> events) {
      Send({.events = {events.begin(), events.end()}});
    };
    pool_.emplace(workload_.trace,
                  ReplayPoolOptions{.replay = workload_.options,
                                    .socket_paths = {{host, options_.node.socket_path}},
                                    .source_directory = options_.source_directory,
                                    .record_events = send_events},
                  std::move(*client));
    if (auto prepared = pool_->Prepare(); !prepared) return prepared;
    HostChannel::Socket socket(context_);
    std::error_code error;
    if (socket.connect(options_.channel_path.string(), error)) {
      return ipc::MakeSystemError(error.value(),
                                  "cannot connect to " + options_.channel_path.string());
    }
    channel_ = std::make_shared<HostChannel>(std::move(socket));
    channel_->StartReceiving([this](const HostMessage& message) { HandleMessage(message); }, [] {});
    Send({.ready_host = host});
    signals_.async_wait([this](std::error_code /*error*/, int /*number*/) { context_.stop(); });
    context_.run();
    return {};
  }

 private:
  // The message outlives this process once Send returns. A later process of this host relies on
  // that: it must not read what this one released.
  void Send(const HostMessage& message) {
    const std::lock_guard lock(send_mutex_);
    channel_->SendBlocking(message);
  }

  void HandleMessage(const HostMessage& message) {
    if (message.start) {
      pool_->Start(*message.start, [this](const CoflowSpec& spec) { Send({.spec = spec}); });
      ScheduleIdleReport(message.start->origin + workload_.trace.GetLastStart());
    }
    if (message.spec) {
      ++spec_count_;
      pool_->DeliverSpec(*message.spec, message.spec_start);
    }
  }

  void ScheduleIdleReport(Time time) {
    idle_timer_.expires_at(time + kIdlePollInterval);
    idle_timer_.async_wait([this](std::error_code /*error*/) {
      if (reported_spec_count_ != spec_count_ && pool_->IsIdle()) {
        reported_spec_count_ = spec_count_;
        Send({.idle_spec_count = spec_count_});
      }
      ScheduleIdleReport(Clock::now());
    });
  }

  const EmbeddedHostOptions& options_;
  const SharedWorkload& workload_;
  asio::io_context context_;
  asio::signal_set signals_{context_, SIGTERM};
  asio::steady_timer idle_timer_{context_};
  std::mutex send_mutex_;
  std::shared_ptr<HostChannel> channel_;
  uint64_t spec_count_ = 0;
  std::optional<uint64_t> reported_spec_count_;
  std::optional<ReplayPool> pool_;  // Last, because its threads use the other members.
};

int RunEmbeddedHost(int argc, char** argv) {
  EmbeddedHostOptions options;
  CLI::App app("Runs one host for `coflow bench --embedded`, which starts this program.");
  app.add_option("--sources", options.source_directory, "The run's payloads")->required();
  app.add_option("--channel", options.channel_path, "The run's socket")->required();
  app.add_option("--cluster", options.node.cluster_file, "As for coflowd")->required();
  app.add_option("--host", options.node.host, "As for coflowd")->required();
  app.add_option("--data-directory", options.node.data_directory, "As for coflowd");
  app.add_option("--socket", options.node.socket_path, "As for coflowd");
  app.add_option("--stamp-log", options.node.stamp_log, "As for coflowd");
  CLI11_PARSE(app, argc, argv);
  const auto result = MapSharedWorkload(options.source_directory / kSharedWorkloadName)
                          .and_then([&](const SharedWorkload& workload) {
                            return EmbeddedHost(options, workload).Run();
                          });
  if (!result) throw std::runtime_error(result.error().message);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  coflow::ConfigureHeap();
  try {
    return coflow::RunEmbeddedHost(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
