#include "runtime/remedy_commands.h"

#include <nlohmann/json.hpp>

#include "ipc/admin.h"
#include "runtime/log.h"

namespace coflow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyId, key, receiver, flow_id, checksum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoverySummary, is_new_history, is_quarantined, fact_count,
                                   source_hosts, silent_hosts, witnesses)

namespace {

std::string_view GetHistoryStateName(HistoryState state) {
  switch (state) {
    case HistoryState::kReady:
      return "ready";
    case HistoryState::kStarting:
      return "starting";
    case HistoryState::kNeedsInit:
      return "needs_init";
    case HistoryState::kNeedsSecondHost:
      return "needs_second_host";
    case HistoryState::kNeedsRecovery:
      return "needs_recovery";
    case HistoryState::kConflicting:
      return "conflicting";
    case HistoryState::kFenced:
      break;
  }
  return "fenced";
}

}  // namespace

void InitializeHistory(Node& node, AdminReplyCallback reply) {
  node.InitializeHistory(Clock::now(), [reply = std::move(reply)](const Result<>& result) {
    LogEvent(spdlog::level::warn, "init", result ? "the host is ready" : result.error().message);
    reply(result.map([] { return std::string("{}"); }));
  });
}

void RecoverHistory(Node& node, const nlohmann::json& arguments, AdminReplyCallback reply) {
  const bool assume_current = arguments.at("assume_current");
  const auto finish = [assume_current,
                       reply = std::move(reply)](const Result<RecoverySummary>& summary) {
    const Result<std::string> text =
        summary.map([](const RecoverySummary& value) { return nlohmann::json(value).dump(); });
    LogEvent(spdlog::level::warn, "recover",
             fmt::format("assume_current is {}: {}", assume_current,
                         text ? *text : text.error().message));
    reply(text);
  };
  node.RecoverHistory(Clock::now(), assume_current, finish);
}

nlohmann::json ListOrphans(Node& node, const nlohmann::json& arguments) {
  std::optional<CopyId> after;
  if (arguments.contains("after")) after = arguments.at("after").get<CopyId>();
  auto orphans = nlohmann::json::array();
  for (const OrphanReport& orphan : node.ListOrphans(Clock::now(), after)) {
    orphans.push_back({{"copy", orphan.id},
                       {"spec", EncodeSpec(orphan.spec)},
                       {"size", orphan.size},
                       {"cause", GetName(orphan.cause)},
                       {"time_left_ns", orphan.time_left.count()}});
  }
  return {{"orphans", std::move(orphans)}};
}

void ReadOrphan(Node& node, PayloadLoader& loader, const nlohmann::json& arguments,
                AdminReplyCallback reply) {
  const auto offset = arguments.at("offset").get<uint64_t>();
  const auto size = arguments.at("size").get<uint64_t>();
  const Result<PayloadRef> payload = node.GetOrphanPayload(arguments.at("copy").get<CopyId>());
  if (!payload) return reply(tl::unexpected(payload.error()));
  const uint64_t total_size = (*payload)->GetSize();
  if (size > kMaxOrphanReadBytes || offset > total_size || size > total_size - offset) {
    return reply(MakeError(ErrorCode::kInvalidArgument,
                           "size must be at most {} and end within {} bytes, got {} at offset {}",
                           kMaxOrphanReadBytes, total_size, size, offset));
  }
  const auto read = std::make_shared<PayloadRead>(PayloadRead{*payload, offset, size});
  read->on_completion = [&bytes = read->bytes, reply = std::move(reply)] {
    reply(bytes.map([](const PayloadRef& chunk) {
      const Bytes resident = chunk->GetResidentBytes();
      return std::string(reinterpret_cast<const char*>(resident.data()), resident.size());
    }));
  };
  loader.StartRead(read);
}

nlohmann::json PruneOrphans(Node& node, const nlohmann::json& arguments) {
  const auto copy = arguments.at("copy").get<CopyId>();
  if (node.PruneOrphans(Clock::now(), copy.key, copy.receiver)) {
    LogEvent(spdlog::level::warn, "orphans_pruned",
             fmt::format("coflow key {:016x}, receiver {}", copy.key, copy.receiver));
  }
  return nlohmann::json::object();
}

nlohmann::json DescribeHistory(const HistoryStatus& status) {
  return {{"state", GetHistoryStateName(status.state)},
          {"message", status.message},
          {"missing_hosts", status.missing_hosts},
          {"witnesses", status.witnesses},
          {"spares", status.spares},
          {"recovery_id", status.recovery_id},
          {"configured_recovery_id", status.configured_recovery_id}};
}

std::optional<std::string> FindHistoryProblem(const HistoryStatus& status) {
  if (status.state == HistoryState::kReady || status.state == HistoryState::kStarting ||
      status.state == HistoryState::kNeedsSecondHost)
    return std::nullopt;
  return status.message;
}

std::string DescribePendingDecisions(const NodeMetrics& metrics) {
  std::string text;
  if (metrics.quarantined_coflows > 0)
    text += fmt::format("; quarantined coflows: {}", metrics.quarantined_coflows);
  if (metrics.orphaned_flows > 0)
    text += fmt::format("; orphaned flows: {}", metrics.orphaned_flows);
  return text;
}

}  // namespace coflow
