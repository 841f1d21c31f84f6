// Runs fan-ins on existing daemons, as either the queries or the interfering job of run.py. Prints
// "START_SECONDS LATENCY_SECONDS RESULT" for each; RESULT is "complete" only if every byte is
// right.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <semaphore>
#include <thread>

#include "coflow/client.h"

namespace coflow {
namespace {

using Seconds = std::chrono::duration<double>;

struct LoadOptions {
  std::vector<std::string> socket_paths;  // The receiver's, and then the senders'.
  uint64_t coflow_count = UINT64_MAX;
  uint32_t flow_count = 40;
  size_t flow_bytes = 2000;
  std::string file;
  double timeout_s = 0.1;
  double rate = 0;
  int concurrency = 10'000;
  uint32_t weight = 1;
  uid_t uid = getuid();
  bool is_gather = false;
  bool keeps_flows = false;
  bool only_opens = false;
};

template <typename T>
T GetValue(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class FanInLoad {
 public:
  explicit FanInLoad(LoadOptions options)
      : options_(std::move(options)), free_slots_(options_.concurrency) {
    for (size_t index = 0; index < options_.flow_bytes; ++index) {
      contents_.push_back(static_cast<std::byte>(index % 251));
    }
    source_ = options_.file.empty() ? FlowSource::Copy(contents_)
                                    : GetValue(FlowSource::OpenFile(options_.file));
    for (const std::string& path : options_.socket_paths) {
      clients_.push_back(GetValue(Client::Connect(path)));
      if (!options_.is_gather) continue;
      GetValue(clients_.back()->Serve(
          "load", [reply = Buffer(contents_)](const Request& request) { request.Reply(reply); }));
    }
    for (FlowId id = 0; id < options_.flow_count; ++id) {
      flows_.push_back({id, kUnknownHost, GetSender(id).GetHostId()});
    }
  }

  // At a fixed rate, a coflow's latency counts from its scheduled start.
  void RunCoflows() {
    const Time first_start = Clock::now();
    for (uint64_t index = 0; index < options_.coflow_count; ++index) {
      free_slots_.acquire();
      const Time start =
          options_.rate > 0
              ? first_start + ConvertSeconds(static_cast<double>(index) / options_.rate)
              : Clock::now();
      std::this_thread::sleep_until(start);
      options_.is_gather ? StartGather(start) : StartStoredCoflow(index, start);
    }
    for (int index = 0; index < options_.concurrency; ++index) free_slots_.acquire();
  }

 private:
  static Duration ConvertSeconds(double seconds) {
    return std::chrono::duration_cast<Duration>(Seconds(seconds));
  }
  Client& GetSender(FlowId id) { return *clients_[1 + id % (clients_.size() - 1)]; }
  [[nodiscard]] bool IsExpected(std::span<const std::byte> bytes) const {
    return bytes.size() == contents_.size() &&
           std::memcmp(bytes.data(), contents_.data(), bytes.size()) == 0;
  }

  void FinishCoflow(Time start, std::string_view result) {
    fmt::print("{:.6f} {:.6f} {}\n", Seconds(start.time_since_epoch()).count(),
               Seconds(Clock::now() - start).count(), result);
    free_slots_.release();
  }

  void StartGather(Time start) {
    GatherOptions gather{.service = "load",
                         .timeout = ConvertSeconds(options_.timeout_s),
                         .weight = options_.weight};
    for (const ExpectedFlow& flow : flows_) gather.shards.push_back({flow.sender});
    const auto verified_count = std::make_shared<size_t>(0);
    clients_[0]->GatherAsync(
        gather,
        [this, verified_count](const Reply& reply) {
          *verified_count += IsExpected(reply.payload);
        },
        [this, verified_count, start](const Result<GatherUpdate>& update) {
          if (!update) return FinishCoflow(start, update.error().message);
          if (!IsTerminal(update->status)) return;
          const bool is_complete =
              update->status == Status::kComplete && *verified_count == flows_.size();
          FinishCoflow(start, is_complete ? "complete" : GetName(update->miss_reason));
        });
  }

  void StartStoredCoflow(CoflowId id, Time start) {
    const auto spec = clients_[0]->CreateSpec({.id = id,
                                               .timeout = ConvertSeconds(options_.timeout_s),
                                               .weight = options_.weight,
                                               .flows = flows_});
    if (!spec) return FinishCoflow(start, spec.error().message);
    if (options_.only_opens) {
      return clients_[0]->OpenWithoutWatchAsync(
          *spec, flows_, [this, start](const Result<>& opened) {
            FinishCoflow(start, opened ? "opened" : opened.error().message);
          });
    }
    clients_[0]->OpenAsync(*spec, flows_,
                           [this, spec = *spec, start](const Result<StatusUpdate>& update) {
                             if (!update) return FinishCoflow(start, update.error().message);
                             if (update->status == Status::kMissed)
                               FinishCoflow(start, GetName(update->miss_reason));
                             if (update->status == Status::kComplete) ReadFlows(spec, start);
                           });
    for (const ExpectedFlow& flow : flows_)
      GetSender(flow.id).SendAsync(*spec, flow.id, source_, kUnknownHost, nullptr);
  }

  // The bytes of a file are verified only by the library's checksum.
  void ReadFlows(const CoflowSpec& spec, Time start) {
    clients_[0]->ReadAsync(spec, {}, [this, spec, start](const Result<ReadResult>& read) {
      if (!options_.keeps_flows) clients_[0]->ReleaseAsync(spec, {}, nullptr);
      if (!read) return FinishCoflow(start, read.error().message);
      const bool is_verified = read->flows.size() == flows_.size() &&
                               std::ranges::all_of(read->flows, [this](const ReceivedFlow& flow) {
                                 return !options_.file.empty() || IsExpected(flow.bytes);
                               });
      FinishCoflow(start, is_verified ? "complete" : "WRONG BYTES");
    });
  }

  LoadOptions options_;
  std::counting_semaphore<> free_slots_;
  std::vector<std::byte> contents_;
  FlowSource source_;
  std::vector<ExpectedFlow> flows_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::LoadOptions options;
  CLI::App app("Runs fan-ins on existing daemons, and prints a line for each.");
  app.add_option("SOCKET", options.socket_paths, "The receiver's, then the senders'")
      ->required()
      ->expected(2, 1000);
  app.add_option("--coflows", options.coflow_count, "By default it runs until it is killed");
  app.add_option("--flows", options.flow_count, "In each coflow");
  app.add_option("--bytes", options.flow_bytes, "In each flow");
  app.add_option("--file", options.file, "Send this file as each flow");
  app.add_option("--timeout-s", options.timeout_s);
  app.add_option("--rate", options.rate, "Coflows a second; by default unlimited");
  app.add_option("--concurrency", options.concurrency, "The most unfinished coflows");
  app.add_option("--weight", options.weight);
  app.add_option("--uid", options.uid, "Run as this user");
  app.add_flag("--gather", options.is_gather, "Run gathers instead of stored coflows");
  app.add_flag("--keep", options.keeps_flows, "Do not release the flows");
  app.add_flag("--open-only", options.only_opens, "Send no flows");
  CLI11_PARSE(app, argc, argv);
  if (setuid(options.uid) != 0) throw std::system_error(errno, std::generic_category(), "setuid");
  setlinebuf(stdout);
  coflow::FanInLoad(std::move(options)).RunCoflows();
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
