// `orphans list`, `orphans export` and `orphans prune`.
#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "base/error.h"
#include "base/xxh3.h"
#include "cli/admin.h"
#include "cli/description.h"
#include "cli/file_io.h"
#include "cli/quantity.h"
#include "doctor/probe_client.h"
#include "ipc/report_json.h"

namespace coflow {
namespace {

constexpr Duration kOrphanReadTimeout = std::chrono::seconds(60);
constexpr Duration kOrphanReviewTimeout = std::chrono::seconds(10);
constexpr Duration kOrphanReviewPollInterval = std::chrono::milliseconds(20);

struct Orphan {
  nlohmann::json copy;  // Identifies it in requests.
  CoflowSpec spec;
  uint64_t size = 0;
  std::string cause;
  Duration time_left{};

  [[nodiscard]] uint64_t GetField(const char* name) const { return copy.at(name); }
  [[nodiscard]] HostId GetReceiver() const { return copy.at("receiver"); }
};

// Applies an action to each of the host's orphans that the filters select.
class OrphansCommand : public DaemonCommand {
 protected:
  void AddOptions(CLI::App& app) override {
    // Strings, because CLI11 would take an empty value for no filter at all.
    coflow_option_ = app.add_option("--coflow", coflow_, "Only this coflow: a spec or an id")
                         ->type_name("COFLOW");
    receiver_option_ = app.add_option("--receiver", receiver_, "Only the flows of this receiver")
                           ->type_name("HOST");
    DaemonCommand::AddOptions(app);
  }

  // Whether ApplyAction may run while more of the selected flows can become orphans. The command
  // then fails in any case.
  [[nodiscard]] virtual bool AcceptsIncompleteList() const { return true; }
  // Adds its own results to `json`.
  virtual Result<> ApplyAction(AdminClient& admin, const Orphan& orphan, nlohmann::json& json) = 0;
  // `count` orphans with `byte_count` bytes have been printed.
  virtual Result<ExitCode> FinishAction(const Output& output, uint64_t count,
                                        uint64_t byte_count) = 0;

  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& /*info*/,
                               const Output& output) override {
    const Result<HostNames> hosts = LoadHostNames(admin);
    if (!hosts) return tl::unexpected(hosts.error());
    const Result<Filter> is_selected = ParseCoflowFilter();
    if (!is_selected) return tl::unexpected(is_selected.error());
    const Result<HostId> selected_receiver = ParseReceiverFilter(*hosts);
    if (!selected_receiver) return tl::unexpected(selected_receiver.error());
    const Result<> reviewed = WaitForReview(admin, *hosts, *selected_receiver);
    if (!reviewed && !AcceptsIncompleteList()) return tl::unexpected(reviewed.error());
    const Result<std::vector<Orphan>> orphans =
        SelectOrphans(admin, *is_selected, *selected_receiver);
    if (!orphans) return tl::unexpected(orphans.error());
    std::vector<std::vector<std::string>> rows{
        {"ID", "OWNER", "RECEIVER", "FLOW", "SIZE", "KEPT FOR", "CAUSE"}};
    uint64_t byte_count = 0;
    for (const Orphan& orphan : *orphans) {
      const std::string receiver = hosts->GetName(orphan.GetReceiver());
      nlohmann::json json{{"id", orphan.spec.id},
                          {"spec", EncodeSpec(orphan.spec)},
                          {"owner_uid", orphan.spec.owner_uid},
                          {"receiver", receiver},
                          {"flow_id", orphan.GetField("flow_id")},
                          {"size", orphan.size},
                          {"checksum", fmt::format("{:016x}", orphan.GetField("checksum"))},
                          {"cause", orphan.cause},
                          {"time_left_ms", ConvertToMilliseconds(orphan.time_left)}};
      if (auto applied = ApplyAction(admin, orphan, json); !applied)
        return tl::unexpected(applied.error());
      output.PrintResult(json, "");
      rows.push_back({std::to_string(orphan.spec.id), std::to_string(orphan.spec.owner_uid),
                      receiver, std::to_string(orphan.GetField("flow_id")), FormatSize(orphan.size),
                      FormatDuration(orphan.time_left), orphan.cause});
      byte_count += orphan.size;
    }
    if (!output.IsJson() && !orphans->empty()) output.PrintResult({}, FormatTable(rows));
    if (!reviewed) return tl::unexpected(reviewed.error());
    return FinishAction(output, orphans->size(), byte_count);
  }

  [[nodiscard]] bool HasCoflowFilter() const { return coflow_option_->count() > 0; }
  [[nodiscard]] bool HasFilter() const {
    return coflow_option_->count() + receiver_option_->count() > 0;
  }

 private:
  using Filter = std::function<bool(const Orphan&)>;

  [[nodiscard]] Result<Filter> ParseCoflowFilter() const {
    if (coflow_option_->count() == 0) return [](const Orphan& /*orphan*/) { return true; };
    if (const Result<uint64_t> id = ParseUnsigned("--coflow", coflow_))
      return [id = *id](const Orphan& orphan) { return orphan.spec.id == id; };
    return DecodeSpec(coflow_).map([](const CoflowSpec& spec) -> Filter {
      return [spec](const Orphan& orphan) { return orphan.spec == spec; };
    });
  }

  // kUnknownHost selects all. A removed receiver has only an id.
  [[nodiscard]] Result<HostId> ParseReceiverFilter(const HostNames& hosts) const {
    if (receiver_option_->count() == 0) return kUnknownHost;
    if (receiver_.empty())
      return MakeError(ErrorCode::kInvalidArgument, "--receiver must be a name or id, got \"\"");
    const Result<uint64_t> id = ParseUnsigned("--receiver", receiver_);
    return id && *id < kUnknownHost ? static_cast<HostId>(*id) : hosts.Resolve(receiver_);
  }

  // Fails if the daemon has not found all the orphans of `receiver` by kOrphanReviewTimeout.
  static Result<> WaitForReview(AdminClient& admin, const HostNames& hosts, HostId receiver) {
    for (const Time deadline = Clock::now() + kOrphanReviewTimeout;;) {
      const auto info = ExecuteAdmin(admin, AdminCommand::kGetInfo);
      if (!info) return tl::unexpected(info.error());
      std::vector<std::string> names;
      for (const HostId host : info->value("receivers_in_orphan_review", std::vector<HostId>())) {
        if (receiver == kUnknownHost || receiver == host) names.push_back(hosts.GetName(host));
      }
      if (names.empty()) return {};
      if (Clock::now() >= deadline) {
        return MakeError(ErrorCode::kUnavailable,
                         "more flows for {} may be orphans, which needs a quorum there to decide; "
                         "repeat the command once `coflow doctor` there shows that the host has "
                         "caught up, or select another --receiver",
                         AbbreviateNames(names));
      }
      std::this_thread::sleep_for(kOrphanReviewPollInterval);
    }
  }

  static Result<std::vector<Orphan>> SelectOrphans(AdminClient& admin, const Filter& is_selected,
                                                   HostId receiver) {
    std::vector<Orphan> orphans;
    for (auto arguments = nlohmann::json::object();;) {
      const auto page = ExecuteAdmin(admin, AdminCommand::kListOrphans, arguments);
      if (!page) return tl::unexpected(page.error());
      if (page->at("orphans").empty()) return orphans;
      for (const nlohmann::json& entry : page->at("orphans")) {
        const Result<CoflowSpec> spec = DecodeSpec(entry.at("spec").get<std::string>());
        if (!spec) return tl::unexpected(spec.error());
        Orphan orphan{entry.at("copy"), *spec, entry.at("size"), entry.at("cause"),
                      Duration(entry.at("time_left_ns").get<int64_t>())};
        arguments["after"] = orphan.copy;
        if (is_selected(orphan) && (receiver == kUnknownHost || receiver == orphan.GetReceiver())) {
          orphans.push_back(std::move(orphan));
        }
      }
    }
  }

  std::string coflow_;
  std::string receiver_;
  CLI::Option* coflow_option_ = nullptr;
  CLI::Option* receiver_option_ = nullptr;
};

class ListOrphansCommand final : public OrphansCommand {
  void AddOptions(CLI::App& app) override {
    OrphansCommand::AddOptions(app);
    app.footer(
        "An orphan is a stored flow or second copy for which this host has neither a manifest nor\n"
        "evidence of a release. It is kept for orphan_retention, and counts in the storage quota.\n"
        "Needs root or the daemon's user.");
  }
  Result<> ApplyAction(AdminClient& /*admin*/, const Orphan& /*orphan*/,
                       nlohmann::json& /*json*/) override {
    return {};
  }
  Result<ExitCode> FinishAction(const Output& output, uint64_t count,
                                uint64_t byte_count) override {
    output.PrintNotice(
        fmt::format("{} ({})", DescribeCount(count, "orphan"), FormatSize(byte_count)));
    return ExitCode::kSuccess;
  }
};

// The bytes of an orphan, read in order from the daemon. The last read verifies the checksum.
class OrphanPayload final : public Payload {
 public:
  OrphanPayload(AdminClient& admin, const Orphan& orphan) : admin_(admin), orphan_(orphan) {}

  [[nodiscard]] uint64_t GetSize() const override { return orphan_.size; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    const nlohmann::json arguments{
        {"copy", orphan_.copy}, {"offset", offset}, {"size", destination.size()}};
    const Result<std::string> chunk = admin_.Execute(AdminCommand::kReadOrphan, arguments.dump());
    if (!chunk) return tl::unexpected(chunk.error());
    if (chunk->size() != destination.size()) {
      return MakeError(ErrorCode::kInternal, "expected {} bytes from the daemon, got {}",
                       destination.size(), chunk->size());
    }
    CopyBytes(std::as_bytes(std::span(*chunk)), destination.data());
    if (offset == 0) XXH3_64bits_reset(&hash_);
    XXH3_64bits_update(&hash_, chunk->data(), chunk->size());
    if (offset + chunk->size() < orphan_.size) return {};
    const uint64_t checksum = XXH3_64bits_digest(&hash_);
    if (checksum == orphan_.GetField("checksum")) return {};
    return MakeError(ErrorCode::kDataLoss, "expected checksum {:016x}, got {:016x}",
                     orphan_.GetField("checksum"), checksum);
  }

 private:
  mutable XXH3_state_t hash_{};
  AdminClient& admin_;
  const Orphan& orphan_;
};

class ExportOrphansCommand final : public OrphansCommand {
  void AddOptions(CLI::App& app) override {
    app.add_option("-o,--output", output_directory_, "The directory for the files")
        ->required()
        ->type_name("DIR");
    app.add_flag("--overwrite", overwrite_, "Replace existing files that have other content");
    OrphansCommand::AddOptions(app);
    app.footer(
        "Writes each orphan to DIR/COFLOW_ID-KEY/RECEIVER_ID/FLOW_ID-CHECKSUM, verified and "
        "synced,\n"
        "and keeps it in the daemon. Only the caller can read the files. Nothing shows that their\n"
        "coflow succeeded. A damaged orphan is skipped, and the exit status is then 10; it is 7 "
        "if\n"
        "no orphan is selected. Needs root or the daemon's user.");
  }

  Result<ExitCode> RunOnDaemon(AdminClient& /*admin*/, const nlohmann::json& info,
                               const Output& output) override {
    umask(077);  // The flows belong to any of the host's users.
    if (auto created = CreateOutputDirectory(output_directory_); !created)
      return tl::unexpected(created.error());
    return AdminClient::Connect(socket_path_, kOrphanReadTimeout).and_then([&](AdminClient admin) {
      return OrphansCommand::RunOnDaemon(admin, info, output);
    });
  }

  Result<> ApplyAction(AdminClient& admin, const Orphan& orphan, nlohmann::json& json) override {
    const std::filesystem::path directory =
        std::filesystem::path(output_directory_) /
        fmt::format("{}-{:016x}/{}", orphan.spec.id, orphan.GetField("key"), orphan.GetReceiver());
    const std::filesystem::path path =
        directory /
        fmt::format("{}-{:016x}", orphan.GetField("flow_id"), orphan.GetField("checksum"));
    Result<> written = CreateOutputDirectory(directory)
                           .and_then([&] {
                             return WriteOutputFile(path, OrphanPayload(admin, orphan), overwrite_);
                           })
                           .and_then([&] { return SyncDirectory(directory); });
    if (written) {
      json["path"] = path.string();
    } else if (written.error().code == ErrorCode::kDataLoss) {
      json["damage"] = written.error().message;
      if (damaged_count_++ == 0)
        first_damage_ = fmt::format("{}: {}", path.string(), written.error().message);
    } else {
      return written;
    }
    return {};
  }

  Result<ExitCode> FinishAction(const Output& output, uint64_t count,
                                uint64_t byte_count) override {
    if (count == 0) return MakeError(ErrorCode::kNotFound, "this host has no such orphan");
    if (damaged_count_ > 0) {
      return MakeError(ErrorCode::kDataLoss,
                       "{} of {} orphans are damaged, and only the others are exported; the first "
                       "is {}",
                       damaged_count_, count, first_damage_);
    }
    output.PrintNotice(fmt::format("exported {} ({}) to {}", DescribeCount(count, "orphan"),
                                   FormatSize(byte_count), output_directory_));
    return ExitCode::kSuccess;
  }

  std::string output_directory_;
  bool overwrite_ = false;
  uint64_t damaged_count_ = 0;
  std::string first_damage_;
};

class PruneOrphansCommand final : public OrphansCommand {
  void AddOptions(CLI::App& app) override {
    CLI::Option* all_option =
        app.add_flag("--all", selects_all_, "Erase every orphan of this host");
    OrphansCommand::AddOptions(app);
    all_option->excludes("--coflow", "--receiver");
    app.footer(
        "An orphan can be the last copy of its flow, so consider `coflow orphans export` first.\n"
        "Needs root or the daemon's user.");
  }
  Result<ExitCode> RunOnDaemon(AdminClient& admin, const nlohmann::json& info,
                               const Output& output) override {
    if (selects_all_ || HasFilter()) return OrphansCommand::RunOnDaemon(admin, info, output);
    return MakeError(ErrorCode::kInvalidArgument, "pass --coflow, --receiver or --all");
  }
  [[nodiscard]] bool AcceptsIncompleteList() const override { return HasCoflowFilter(); }
  Result<> ApplyAction(AdminClient& admin, const Orphan& orphan,
                       nlohmann::json& /*json*/) override {
    return ExecuteAdmin(admin, AdminCommand::kPruneOrphans, {{"copy", orphan.copy}})
        .map([](const nlohmann::json& /*result*/) {});
  }
  Result<ExitCode> FinishAction(const Output& output, uint64_t count,
                                uint64_t byte_count) override {
    output.PrintNotice(
        fmt::format("erased {} ({})", DescribeCount(count, "orphan"), FormatSize(byte_count)));
    return ExitCode::kSuccess;
  }

  bool selects_all_ = false;
};

const CommandRegistrar<void> kOrphans("orphans", CommandGroup::kAdministration,
                                      "List, export or erase flows whose manifest is lost");
const CommandRegistrar<ListOrphansCommand> kListOrphans("orphans list",
                                                        CommandGroup::kAdministration,
                                                        "List this host's orphans");
const CommandRegistrar<ExportOrphansCommand> kExportOrphans("orphans export",
                                                            CommandGroup::kAdministration,
                                                            "Copy orphans to files");
const CommandRegistrar<PruneOrphansCommand> kPruneOrphans("orphans prune",
                                                          CommandGroup::kAdministration,
                                                          "Erase orphans");

}  // namespace
}  // namespace coflow
