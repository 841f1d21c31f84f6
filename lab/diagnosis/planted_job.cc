// The job of one host of plant_cause.py. It takes one command from each line of its input, so that
// its arguments do not show the planted cause, and acknowledges it with an empty line.
//
//   serve ID...          Serves these shards of "search".
//   call RATE COUNT      Starts RATE gathers a second of the shards 0 to COUNT - 1.
//   flood HOST ID COUNT  Keeps COUNT calls for the shard ID on HOST outstanding.
//   handler_us TIME      Sets the time of the handler.
//   callback_us TIME     Sets the time of the callback for each reply.
//   impair JSON          Sets the impairments of the daemon's link.
#include <fmt/format.h>

#include <atomic>
#include <iostream>
#include <iterator>
#include <numeric>
#include <random>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "client/admin_client.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr const char* kService = "search";
constexpr Duration kTimeout = milliseconds(100);
constexpr Duration kMinLoggedLatency = milliseconds(15);
constexpr uint32_t kWorkerCount = 4;
constexpr size_t kReplyBytes = 4000;

class PlantedJob {
 public:
  PlantedJob(std::string socket_path, Client& client)
      : socket_path_(std::move(socket_path)), client_(client) {}

  Result<> Execute(const std::string& line) {
    std::istringstream words(line);
    std::string command;
    words >> command;
    if (command == "impair") {
      return AdminClient::Connect(socket_path_).and_then([&](AdminClient admin) {
        return admin.Execute(AdminCommand::kSetImpairments, line.substr(command.size()))
            .map([](const std::string& /*result*/) {});
      });
    }
    const std::vector<uint64_t> numbers{std::istream_iterator<uint64_t>(words), {}};
    if (command == "serve") return Serve(numbers);
    if (command == "call" && numbers.size() == 2) {
      threads_.emplace_back([=, this] { StartGathers(numbers[0], numbers[1]); });
    } else if (command == "flood" && numbers.size() == 3) {
      for (uint64_t index = 0; index < numbers[2]; ++index)
        threads_.emplace_back([=, this] { FloodHost(numbers[0], numbers[1]); });
    } else if (command == "handler_us" && numbers.size() == 1) {
      handler_time_ = microseconds(numbers[0]);
    } else if (command == "callback_us" && numbers.size() == 1) {
      callback_time_ = microseconds(numbers[0]);
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "unknown command {:?}", line);
    }
    return {};
  }

 private:
  Result<> Serve(std::vector<uint64_t> shard_ids) {
    return client_.Serve(
        kService,
        [this, reply = Buffer(std::string(kReplyBytes, 'x'))](const Request& request) {
          std::this_thread::sleep_for(handler_time_.load());
          request.Reply(reply);
        },
        {.thread_count = kWorkerCount, .shard_ids = std::move(shard_ids)});
  }

  // Logs what an application would: the id and the latency of each slow query.
  [[noreturn]] void StartGathers(uint64_t rate, uint64_t shard_count) {
    GatherOptions options{.service = kService, .request = "query", .timeout = kTimeout};
    options.shard_ids.resize(shard_count);
    std::iota(options.shard_ids.begin(), options.shard_ids.end(), 0);
    std::mt19937_64 random(client_.GetHostId());
    std::exponential_distribution<double> interval(static_cast<double>(rate));
    for (options.id = 1;; ++options.id) {
      std::this_thread::sleep_for(std::chrono::duration<double>(interval(random)));
      client_.GatherAsync(
          options,
          [this](const Reply& /*reply*/) { std::this_thread::sleep_for(callback_time_.load()); },
          [id = options.id, start_time = Clock::now()](const Result<GatherUpdate>& update) {
            const Duration latency = Clock::now() - start_time;
            if (!update || !IsTerminal(update->status) ||
                (update->status == Status::kComplete && latency < kMinLoggedLatency))
              return;
            fmt::print(stderr, "query {}: {} after {} ms\n", id, GetName(update->status),
                       latency / milliseconds(1));
          });
    }
  }

  [[noreturn]] void FloodHost(HostId host, uint64_t shard_id) {
    const GatherOptions options{
        .service = kService, .timeout = kTimeout, .shards = {{host}}, .shard_ids = {shard_id}};
    while (true) {
      const Result<GatherUpdate> update = client_.Gather(options, nullptr);
      if (!update || update->status != Status::kComplete)
        std::this_thread::sleep_for(milliseconds(10));
    }
  }

  const std::string socket_path_;
  Client& client_;
  std::atomic<Duration> handler_time_{milliseconds(2)};
  std::atomic<Duration> callback_time_{};
  std::vector<std::thread> threads_;  // They run until the process exits.
};

[[noreturn]] void ExitWithError(const Error& error) {
  fmt::print(stderr, "planted_job: {}\n", error.message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace coflow

int main(int argument_count, char** arguments) {
  if (argument_count != 2) coflow::ExitWithError({.message = "usage: planted_job SOCKET"});
  auto client = coflow::Client::Connect(arguments[1]);
  if (!client) coflow::ExitWithError(client.error());
  coflow::PlantedJob job(arguments[1], **client);
  for (std::string line; std::getline(std::cin, line);) {
    if (const auto result = job.Execute(line); !result) coflow::ExitWithError(result.error());
    std::cout << '\n' << std::flush;
  }
  std::_Exit(EXIT_SUCCESS);
}
