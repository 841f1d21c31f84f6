// The administrative commands with which an operator resolves what a node cannot know by itself:
// `coflow init`, `coflow recover` and `coflow orphans`. ipc/admin.h describes their JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/node.h"
#include "runtime/payload_loader.h"

namespace coflow {

// Runs once, on the event loop, unless the node is destroyed first.
using AdminReplyCallback = std::function<void(Result<std::string>)>;

// A function that takes `arguments` throws nlohmann::json::exception if they are malformed.

void InitializeHistory(Node& node, AdminReplyCallback reply);
void RecoverHistory(Node& node, const nlohmann::json& arguments, AdminReplyCallback reply);
nlohmann::json ListOrphans(Node& node, const nlohmann::json& arguments);
void ReadOrphan(Node& node, PayloadLoader& loader, const nlohmann::json& arguments,
                AdminReplyCallback reply);
nlohmann::json PruneOrphans(Node& node, const nlohmann::json& arguments);

// The "history" of AdminCommand::kGetInfo.
nlohmann::json DescribeHistory(const HistoryStatus& status);
// The cause and the remedy, if the host waits for absent hosts or for an operator. The lack of a
// second host is no problem, because a single host may be meant only for gathers.
std::optional<std::string> FindHistoryProblem(const HistoryStatus& status);
// The data that awaits an operator's decision, each item after "; ". Empty if there is none.
std::string DescribePendingDecisions(const NodeMetrics& metrics);

}  // namespace coflow
