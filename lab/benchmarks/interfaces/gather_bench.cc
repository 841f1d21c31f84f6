// The C++ caller of gathers.py and dask_group_by.py. It gathers from the service "bench", compares
// every reply with REPLY_FILE, and prints one line for each gather: its duration in seconds, or
// "inf" unless it was complete.
//
// Usage: gather_bench SOCKET REPLY_FILE TIMEOUT_MS COUNT INTERVAL_MS HOST...
// With an INTERVAL_MS of 0, each gather starts when the previous one has ended. Otherwise gathers
// start at that interval, and each duration and deadline counts from the scheduled start.
#include <coflow/client.h>

#include <fstream>
#include <iostream>
#include <limits>
#include <sstream>
#include <thread>

namespace {

// The result is ready once the gather's line is printed.
std::future<void> StartGather(coflow::Client& client, coflow::GatherOptions options,
                              coflow::Time start_time, const std::string& expected_reply) {
  const auto replies = std::make_shared<std::vector<coflow::Reply>>();
  const auto printed = std::make_shared<std::promise<void>>();
  std::future<void> result = printed->get_future();
  options.timeout -= coflow::Clock::now() - start_time;
  client.GatherAsync(
      options, [replies](coflow::Reply reply) { replies->push_back(std::move(reply)); },
      [=, &expected_reply](const coflow::Result<coflow::GatherUpdate>& update) {
        if (update && !coflow::IsTerminal(update->status)) return;
        const std::chrono::duration<double> duration = coflow::Clock::now() - start_time;
        for (const coflow::Reply& reply : *replies) {
          if (reply.error || reply.payload.GetText() == expected_reply) continue;
          std::cerr << "error: the reply of shard " << reply.shard_index << " has other bytes\n";
          std::abort();
        }
        replies->clear();
        const bool is_complete = update && update->status == coflow::Status::kComplete;
        std::cout << (is_complete ? duration.count() : std::numeric_limits<double>::infinity())
                  << std::endl;
        printed->set_value();
      });
  return result;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 7) {
    throw std::runtime_error(
        "usage: gather_bench SOCKET REPLY_FILE TIMEOUT_MS COUNT INTERVAL_MS HOST...");
  }
  const std::string expected_reply = (std::ostringstream() << std::ifstream(argv[2]).rdbuf()).str();
  const auto client = coflow::Client::Connect(argv[1]);
  if (!client) throw std::runtime_error(client.error().message);
  coflow::GatherOptions options{.service = "bench",
                                .request = std::string(200, 'q'),
                                .timeout = std::chrono::milliseconds(std::stoi(argv[3]))};
  for (const char* host : std::span(argv + 6, argv + argc)) {
    options.shards.push_back({static_cast<coflow::HostId>(std::stoi(host))});
  }
  const std::chrono::milliseconds interval(std::stoi(argv[5]));
  std::vector<std::future<void>> gathers(std::stoul(argv[4]));
  coflow::Time start_time = coflow::Clock::now();
  for (std::future<void>& gather : gathers) {
    gather = StartGather(**client, options, start_time, expected_reply);
    if (interval.count() == 0) gather.wait();
    start_time = interval.count() == 0 ? coflow::Clock::now() : start_time + interval;
    std::this_thread::sleep_until(start_time);
  }
  for (const std::future<void>& gather : gathers) gather.wait();
} catch (const std::exception& exception) {
  std::cerr << "error: " << exception.what() << '\n';
  return 1;
}
