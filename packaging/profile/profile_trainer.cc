// The training run of profile-guided optimization; see train.sh. It starts temporary clusters on a
// loopback address, half with embedded nodes and half with daemons, and runs typical traffic.
//
// Usage: profile_trainer COFLOWD DIRECTORY
#include <arpa/inet.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>

#include "coflow/client.h"

namespace {

using namespace std::chrono_literals;

constexpr uint32_t kHostCount = 24;
// Slow hosts cause hedges, and the exchange of outliers that a large cluster always has.
constexpr uint32_t kSlowHostCount = 3;
constexpr coflow::Duration kSlowReplyDelay = 100ms;
constexpr size_t kMaxPayloadBytes = 4 << 20;
// The run has a fixed amount of work, so that a slow machine gets a similar profile.
constexpr coflow::Duration kTimeout = 20s;

template <typename T>
T Unwrap(coflow::Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

std::span<const std::byte> GetPayloadBytes(size_t size) {
  static const std::vector<std::byte> bytes(kMaxPayloadBytes, std::byte{1});
  return std::span(bytes).first(std::min(size, bytes.size()));
}

struct TrainingRequest {
  uint64_t mean_reply_bytes = 0;
  bool has_slow_hosts = false;
  std::array<char, 191> padding{};
};

void HandleRequest(coflow::Client& client, const coflow::Request& request) {
  TrainingRequest body;
  std::memcpy(&body, request.GetPayload().GetBytes().data(), sizeof body);
  const auto reply = GetPayloadBytes(body.mean_reply_bytes * (2 + request.GetShardIndex() % 5) / 4);
  if (!body.has_slow_hosts || client.GetHostId() >= kSlowHostCount) return request.Reply(reply);
  client.RunAt(coflow::Clock::now() + kSlowReplyDelay, [request, reply] { request.Reply(reply); });
}

// The ports are below the kernel's ephemeral range, on a random address of 127.0.0.0/8.
void WriteClusterFiles(const std::filesystem::path& directory, int mtu) {
  std::random_device random;
  std::ofstream key_file(directory / "cluster.key");
  key_file << "coflow-keys 1\n0 ";
  for (int index = 0; index < 64; ++index) key_file << std::hex << random() % 16;
  key_file << " active\n";
  std::filesystem::permissions(directory / "cluster.key", std::filesystem::perms::owner_read);
  const std::string address =
      "127." + std::to_string(1 + random() % 250) + "." + std::to_string(random() % 256) + ".1:";
  const uint32_t first_port = 10'000 + random() % 20'000;
  std::ofstream cluster_file(directory / "cluster.toml");
  cluster_file << "version = 1\nmtu = " << mtu << '\n';
  for (uint32_t host = 0; host < kHostCount; ++host) {
    cluster_file << "[[hosts]]\nid = " << host << "\nname = \"host" << host << "\"\naddress = \""
                 << address << first_port + host << "\"\n";
  }
}

// A daemon writes its profile when it exits.
class Daemon {
 public:
  explicit Daemon(std::vector<std::string> arguments) {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    process_id_ = fork();
    if (process_id_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (process_id_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execv(pointers.front(), pointers.data());
    _exit(EXIT_FAILURE);
  }
  Daemon(const Daemon&) = delete;
  Daemon& operator=(const Daemon&) = delete;
  ~Daemon() {
    kill(process_id_, SIGTERM);
    waitpid(process_id_, nullptr, 0);
  }

 private:
  pid_t process_id_;
};

class TrainingCluster {
 public:
  TrainingCluster(const std::string& program, const std::filesystem::path& directory, int mtu) {
    std::filesystem::create_directory(directory);
    WriteClusterFiles(directory, mtu);
    const std::filesystem::path cluster_file = directory / "cluster.toml";
    for (uint32_t host = 0; host < kHostCount; host += 2) {
      const std::string name = std::to_string(host);
      daemons_.push_back(std::make_unique<Daemon>(std::vector<std::string>{
          program, "--cluster", cluster_file, "--host", name, "--data-directory", directory / name,
          "--socket", directory / (name + ".sock"), "--log-level", "error"}));
    }
    for (uint32_t host = 0; host < kHostCount; ++host) {
      const std::string name = std::to_string(host);
      clients_.push_back(host % 2 == 0 ? ConnectToDaemon(directory / (name + ".sock"))
                                       : Unwrap(coflow::Client::StartEmbedded(
                                             {.cluster_file = cluster_file,
                                              .host = name,
                                              .data_directory = directory / name})));
      coflow::Client& client = *clients_.back();
      Unwrap(client.Serve("training", std::bind_front(HandleRequest, std::ref(client))));
    }
  }

  // Runs `round_count` times `concurrency` gathers, whose mean replies are log-uniform in the
  // range.
  void RunGathers(int round_count, int concurrency, uint32_t shard_count, double min_reply_bytes,
                  double max_reply_bytes) {
    for (int round = 0; round < round_count; ++round) {
      coflow::Client& lead = *clients_[random_() % kHostCount];
      std::vector<std::future<void>> ends;
      for (int index = 0; index < concurrency; ++index) {
        const double exponent = std::uniform_real_distribution<>()(random_);
        ends.push_back(StartGather(
            lead, shard_count,
            std::llround(min_reply_bytes * std::pow(max_reply_bytes / min_reply_bytes, exponent))));
      }
      for (const std::future<void>& end : ends) end.wait();
    }
  }

  void SetSlowHosts(bool has_slow_hosts) { has_slow_hosts_ = has_slow_hosts; }

  void RunStoredCoflows(int count, uint32_t flow_count, size_t flow_bytes) {
    for (int index = 0; index < count; ++index) {
      coflow::Client& lead = *clients_[random_() % kHostCount];
      coflow::CoflowOptions options{.id = random_(), .timeout = kTimeout};
      for (coflow::FlowId id = 0; id < flow_count; ++id) options.flows.push_back({id});
      const coflow::CoflowSpec spec = Unwrap(lead.CreateSpec(options));
      Unwrap(lead.Open(spec, options.flows));
      std::vector<std::future<coflow::Result<>>> sends(flow_count);
      for (coflow::FlowId id = 0; id < flow_count; ++id) {
        sends[id] = clients_[random_() % kHostCount]->Send(
            spec, id, coflow::FlowSource::Copy(GetPayloadBytes(flow_bytes)));
      }
      Unwrap(lead.Read(spec));
      Unwrap(lead.Release(spec));
      for (auto& send : sends) Unwrap(send.get());
    }
  }

 private:
  static std::unique_ptr<coflow::Client> ConnectToDaemon(const std::filesystem::path& socket_path) {
    for (const auto deadline = coflow::Clock::now() + kTimeout;;
         std::this_thread::sleep_for(10ms)) {
      auto client = coflow::Client::Connect(socket_path);
      if (client || coflow::Clock::now() > deadline) return Unwrap(std::move(client));
    }
  }

  // A missed gather is part of the training.
  std::future<void> StartGather(coflow::Client& lead, uint32_t shard_count, uint64_t reply_bytes) {
    const TrainingRequest request{reply_bytes, has_slow_hosts_};
    coflow::GatherOptions options{.service = "training",
                                  .request = std::as_bytes(std::span(&request, 1)),
                                  .timeout = reply_bytes < 100'000 ? 900ms : kTimeout};
    const uint32_t first_host = random_() % kHostCount;
    const uint32_t replica_count = has_slow_hosts_ || random_() % 2 == 0 ? 3 : 1;
    options.shards.resize(shard_count);
    for (uint32_t shard = 0; shard < shard_count; ++shard) {
      for (uint32_t replica = 0; replica < replica_count; ++replica)
        options.shards[shard].push_back((first_host + shard + 7 * replica) % kHostCount);
    }
    const auto end = std::make_shared<std::promise<void>>();
    lead.GatherAsync(
        options, [](const coflow::Reply& /*reply*/) {},
        [end](const coflow::Result<coflow::GatherUpdate>& update) {
          if (!update || update->status == coflow::Status::kComplete ||
              update->status == coflow::Status::kMissed)
            end->set_value();
        });
    return end->get_future();
  }

  std::mt19937_64 random_{1};  // Every run has the same work.
  bool has_slow_hosts_ = false;
  std::vector<std::unique_ptr<Daemon>> daemons_;
  std::vector<std::unique_ptr<coflow::Client>> clients_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: profile_trainer COFLOWD DIRECTORY");
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  for (const int mtu : {1500, 9000}) {
    TrainingCluster cluster(argv[1], std::filesystem::path(argv[2]) / std::to_string(mtu), mtu);
    cluster.RunGathers(700, 1, kHostCount, 100, 20'000);
    cluster.RunGathers(30, 8, 2 * kHostCount, 100, 4'000);
    cluster.RunGathers(2, 1, 4, 500'000, 2'000'000);
    cluster.RunStoredCoflows(60, kHostCount, 2'000);
    cluster.RunStoredCoflows(2, 4, 1 << 20);
    cluster.SetSlowHosts(true);
    cluster.RunGathers(300, 1, kHostCount, 100, 20'000);
  }
} catch (const std::exception& exception) {
  std::cerr << "profile_trainer: " << exception.what() << '\n';
  return EXIT_FAILURE;
}
