// Prints the resident memory of a shard's node, which keeps each reply until its gather's deadline.
// See journal/retained-replies.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <semaphore>

#include "cluster/local_cluster.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

struct Options {
  bool is_embedded = false;
  size_t reply_bytes = 10'000;
  size_t shard_count = 8;
  int duration_s = 70;
};

size_t ReadResidentMebibytes(pid_t process_id) {
  size_t virtual_pages = 0;
  size_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE) >> 20;
}

void MeasureMemory(const Options& options) {
  const auto cluster =
      LocalCluster::Start({.host_count = 2, .link_mbps = 10'000, .shape_links = false}).value();
  if (options.is_embedded) cluster->StopHost(1);
  const auto shard =
      (options.is_embedded
           ? Client::StartEmbedded({cluster->GetClusterFile(), cluster->GetHostName(1)})
           : Client::Connect(cluster->GetSocketPath(1)))
          .value();
  const auto served = shard->Serve("test", [&](const Request& request) {
    request.Reply(std::string(options.reply_bytes, 'x'));
  });
  if (!served) throw std::runtime_error(served.error().message);
  const pid_t process_id = options.is_embedded ? getpid() : cluster->GetProcessId(1);

  std::counting_semaphore<> free_slots(16);
  std::atomic<size_t> complete_count = 0;
  const auto caller = Client::Connect(cluster->GetSocketPath(0)).value();
  const GatherOptions gather{.service = "test",
                             .request = "query",
                             .timeout = 60s,
                             .shards = std::vector<std::vector<HostId>>(options.shard_count, {1})};
  const Time start = Clock::now();
  for (int elapsed_s = 10; elapsed_s <= options.duration_s; elapsed_s += 10) {
    while (Clock::now() < start + elapsed_s * 1s) {
      if (!free_slots.try_acquire_for(10ms)) continue;
      caller->GatherAsync(gather, nullptr, [&](const Result<GatherUpdate>& update) {
        if (update && !IsTerminal(update->status)) return;
        if (update && update->status == Status::kComplete) complete_count += update->reply_count;
        free_slots.release();
      });
    }
    fmt::print("{} s: {} replies, {} MiB resident\n", elapsed_s, complete_count.load(),
               ReadResidentMebibytes(process_id));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::Options options;
  CLI::App app("Prints the memory of a node that serves gathers with timeouts of 60 s");
  app.option_defaults()->always_capture_default();
  app.add_flag("--embedded", options.is_embedded, "Embed the shard's node in this process");
  app.add_option("--reply-bytes", options.reply_bytes);
  app.add_option("--shards", options.shard_count, "Calls of each gather");
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(10, 3600));
  CLI11_PARSE(app, argc, argv);
  coflow::MeasureMemory(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
