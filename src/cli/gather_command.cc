#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <condition_variable>
#include <deque>
#include <variant>

#include "base/error.h"
#include "cli/description.h"
#include "cli/file_io.h"
#include "cli/host_records.h"
#include "cli/open_options.h"
#include "cli/quantity.h"
#include "client/service_update_reader.h"
#include "ipc/report_json.h"

namespace coflow {
namespace {

using GatherEvent = std::variant<Reply, Result<GatherUpdate>>;

// Carries a gather's events to the main thread, because a callback must not block on the output.
class GatherEventQueue {
 public:
  void AddEvent(GatherEvent event) {
    const std::lock_guard lock(mutex_);
    events_.push_back(std::move(event));
    has_event_.notify_one();
  }

  GatherEvent WaitForEvent() {
    std::unique_lock lock(mutex_);
    has_event_.wait(lock, [this] { return !events_.empty(); });
    GatherEvent event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_event_;
  std::deque<GatherEvent> events_;
};

class GatherCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("SERVICE", options_.service, "The name that the shards serve")->required();
    AddArgumentList(app, "SHARD", shards_,
                    "For a gather by host, each shard: a host, or its replicas as HOST,HOST");
    app.add_option("--shard-ids", shard_id_texts_,
                   "The shards to ask, such as 0-3,7. With SHARDs, an id for each")
        ->type_name("IDS")
        ->allow_extra_args(false);
    app.add_option_function<std::string>(
        "--version", [this](const std::string& text) { options_.version = text; },
        "Ask only this version (default: chosen by weight)");
    app.add_option("--prefer", preferred_hosts_, "Ask healthy replicas on these hosts first")
        ->type_name("HOST,HOST");
    CLI::Option* text = app.add_option("-r,--request", request_texts_,
                                       "The request. Give it once, or once for each shard")
                            ->allow_extra_args(false);
    app.add_option("-f,--request-file", request_paths_, "The same from a file; - is stdin")
        ->type_name("PATH")
        ->allow_extra_args(false)
        ->excludes(text);
    AddDurationOption(app, "-t,--timeout", options_.timeout, "Time from now to the deadline");
    app.add_option("--min-replies", options_.min_reply_count, "Stop after this many replies")
        ->type_name("N");
    app.add_option("--required-replies", options_.required_reply_count,
                   "The gather is worth running while this many shards can answer")
        ->type_name("N");
    AddDurationOption(app, "--handler-time", options_.expected_handler_time,
                      "How long one shard's handler is expected to run; 0 if unknown");
    app.add_option("-m,--metadata", metadata_texts_, "A pair for the handlers. Repeatable")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
    app.add_option("-o,--output", output_directory_,
                   "Write each reply to DIRECTORY/shard-N; with -, write its bytes to stdout")
        ->type_name("DIRECTORY");
    app.add_flag("--overwrite", overwrite_, "Replace existing files");
    app.add_option("--owner", options_.service_owner_uid,
                   "The user who serves SERVICE (default: the caller)")
        ->type_name("UID");
    app.add_option("--id", id_, "The gather's id, for `coflow explain` (default: random)")
        ->type_name("UINT");
    AddWeightOption(app, options_.weight);
    AddSocketOption(app, socket_path_);
    app.footer(
        "Prints each shard's result as it arrives. The exit status is 3 if a shard failed or was\n"
        "late, unless --min-replies was reached.");
  }

  Result<ExitCode> Run(const Output& output) override {
    if (output_directory_ == "-" && output.IsJson()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--output must be a directory with --json, got -");
    }
    if (auto parsed = ParseShardIdOptions(); !parsed) return tl::unexpected(parsed.error());
    GatherEventQueue events;  // Outlives the client, whose destructor can run a callback.
    auto connection = Connection::Open(socket_path_);
    if (!connection) return tl::unexpected(connection.error());
    const Result<> prepared = ResolveOptions(connection->hosts).and_then([this] {
      return WritesFiles() ? CreateOutputDirectory(output_directory_) : Result<>();
    });
    if (!prepared) return tl::unexpected(prepared.error());

    const auto add_event = [&](auto event) { events.AddEvent(std::move(event)); };
    connection->client->GatherAsync(options_, add_event, add_event);
    while (true) {
      const GatherEvent event = events.WaitForEvent();
      if (const auto* reply = std::get_if<Reply>(&event)) {
        if (reply->host != kUnknownHost && !connection->hosts.Contains(reply->host))
          LoadJoinerNames(connection->hosts);
        const Result<> printed = PrintReply(*reply, connection->hosts.GetName(reply->host), output);
        if (!printed) return tl::unexpected(printed.error());
        continue;
      }
      const auto& update = std::get<Result<GatherUpdate>>(event);
      if (!update) return tl::unexpected(update.error());
      if (IsTerminal(update->status)) {
        return (WritesFiles() ? SyncDirectory(output_directory_) : Result<>()).map([&] {
          return PrintOutcome(*update, output);
        });
      }
      if (update->status == Status::kDemoted || update->at_risk) {
        output.PrintNotice(fmt::format("gather {}: {}; it may miss its deadline", options_.id,
                                       DescribeStatus({update->status, update->at_risk})));
      }
    }
  }

 private:
  [[nodiscard]] bool WritesFiles() const {
    return !output_directory_.empty() && output_directory_ != "-";
  }

  // The directory can be large, so it is read only for a host that is not in the cluster file.
  void LoadJoinerNames(HostNames& hosts) {
    if (!std::exchange(has_joiner_names_, true)) AddJoinerNames(socket_path_, hosts);
  }

  Result<> AppendHosts(HostNames& hosts, const std::string& names, std::vector<HostId>& ids) {
    for (const absl::string_view name : absl::StrSplit(names, ',', absl::SkipEmpty())) {
      if (!hosts.Resolve({name.data(), name.size()})) LoadJoinerNames(hosts);
      const Result<HostId> host = hosts.Resolve({name.data(), name.size()});
      if (!host) return tl::unexpected(host.error());
      ids.push_back(*host);
    }
    return {};
  }

  // The id in a gather by id, and otherwise the index.
  [[nodiscard]] uint64_t GetShardNumber(uint32_t index) const {
    return shards_.empty() ? options_.shard_ids[index] : index;
  }

  Result<> ParseShardIdOptions() {
    if (shards_.empty() && shard_id_texts_.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--shard-ids or SHARD is required (see --help)");
    }
    for (const std::string& text : shard_id_texts_) {
      const Result<std::vector<uint64_t>> ids = ParseShardIds("--shard-ids", text);
      if (!ids) return tl::unexpected(ids.error());
      if (ids->empty()) return MakeError(ErrorCode::kInvalidArgument, "--shard-ids is empty");
      options_.shard_ids.insert(options_.shard_ids.end(), ids->begin(), ids->end());
    }
    if (!WritesFiles() || !shards_.empty()) return {};
    std::vector<uint64_t> sorted_ids = options_.shard_ids;
    std::ranges::sort(sorted_ids);
    const auto repeated_id = std::ranges::adjacent_find(sorted_ids);
    if (repeated_id == sorted_ids.end()) return {};
    return MakeError(
        ErrorCode::kInvalidArgument,
        "--shard-ids must be distinct, because --output has one file for each id, got {} twice",
        *repeated_id);
  }

  Result<> ResolveShards(HostNames& hosts) {
    for (const std::string& shard : shards_) {
      if (auto added = AppendHosts(hosts, shard, options_.shards.emplace_back()); !added)
        return added;
    }
    return AppendHosts(hosts, preferred_hosts_, options_.preferred_hosts);
  }

  Result<> ResolveOptions(HostNames& hosts) {
    if (auto resolved = ResolveShards(hosts); !resolved) return resolved;
    for (const std::string& text : metadata_texts_) {
      const size_t separator = text.find('=');
      if (separator == std::string::npos) {
        return MakeError(ErrorCode::kInvalidArgument, "--metadata must be KEY=VALUE, got {:?}",
                         text);
      }
      options_.metadata.emplace_back(text.substr(0, separator), text.substr(separator + 1));
    }
    std::vector<Buffer> requests(request_texts_.begin(), request_texts_.end());
    for (const std::string& path : request_paths_) {
      Result<std::string> bytes = ReadInputFile(path, kMaxRequestBytes);
      if (!bytes) return tl::unexpected(bytes.error());
      requests.emplace_back(std::move(*bytes));
    }
    if (requests.size() == 1) {
      options_.request = requests.front();
    } else {
      options_.shard_requests = std::move(requests);
    }
    return SelectCoflowId(id_).map([this](CoflowId id) { options_.id = id; });
  }

  Result<> PrintReply(const Reply& reply, const std::string& host, const Output& output) {
    const std::string_view payload = reply.payload.GetText();
    nlohmann::ordered_json json{{"shard_index", reply.shard_index}, {"host", host}};
    if (!options_.shard_ids.empty()) json["shard_id"] = options_.shard_ids[reply.shard_index];
    json["timing"] = ConvertTiming(reply.GetTiming());
    const uint64_t number = GetShardNumber(reply.shard_index);
    std::string text = fmt::format("shard {} ({}): ", number, host);
    if (const auto& error = reply.error) {
      json["error"] = {{"code", GetName(error->code)}, {"message", error->message}};
      output.PrintNotice(fmt::format("{}{}: {:?}", text, GetName(error->code), error->message));
      output.PrintResult(json, "");
      return {};
    }
    json["size"] = payload.size();
    if (output_directory_ == "-") {
      std::fwrite(payload.data(), 1, payload.size(), stdout);
      std::fflush(stdout);
      return {};
    }
    if (WritesFiles()) {
      const std::string path = fmt::format("{}/shard-{}", output_directory_, number);
      if (auto written = WriteOutputFile(path, reply.payload, overwrite_); !written) return written;
      json["path"] = path;
      text += fmt::format("{} in {}", FormatSize(payload.size()), path);
    } else if (output.IsJson()) {
      json["payload_base64"] = absl::Base64Escape({payload.data(), payload.size()});
    } else {
      text += fmt::format("{:?}", payload);
    }
    output.PrintResult(json, text);
    return {};
  }

  [[nodiscard]] ExitCode PrintOutcome(const GatherUpdate& update, const Output& output) const {
    const std::vector<uint32_t>& absent = update.absent_shards;
    std::string text =
        fmt::format("gather {}: {}; {} of {} replied", options_.id,
                    DescribeStatus({.status = update.status, .miss_reason = update.miss_reason}),
                    update.reply_count,
                    DescribeCount(std::max(shards_.size(), options_.shard_ids.size()), "shard"));
    if (!update.version.empty()) text += fmt::format(" with version {:?}", update.version);
    std::vector<uint64_t> absent_numbers(absent.size());
    std::ranges::transform(absent, absent_numbers.begin(),
                           [this](uint32_t index) { return GetShardNumber(index); });
    if (!absent.empty()) text += "; absent: " + DescribeIds(absent_numbers);
    output.PrintNotice(text);
    output.PrintResult({{"id", options_.id},
                        {"status", GetName(update.status)},
                        {"miss_reason", GetName(update.miss_reason)},
                        {"reply_count", update.reply_count},
                        {"absent_shards", absent},
                        {"version", update.version}},
                       "");
    const bool has_enough =
        update.status == Status::kComplete || update.miss_reason == MissReason::kEnoughReplies;
    return has_enough ? ExitCode::kSuccess : ExitCode::kMissed;
  }

  GatherOptions options_{.timeout = std::chrono::seconds(1)};
  std::vector<std::string> shards_;
  std::vector<std::string> shard_id_texts_;
  std::string preferred_hosts_;
  bool has_joiner_names_ = false;
  std::vector<std::string> request_texts_;
  std::vector<std::string> request_paths_;
  std::vector<std::string> metadata_texts_;
  std::string id_;
  std::string output_directory_;
  bool overwrite_ = false;
  std::string socket_path_;
};

const CommandRegistrar<GatherCommand> kGather(
    "gather", CommandGroup::kTransfer, "Send a request to many shards and print their replies");

}  // namespace
}  // namespace coflow
