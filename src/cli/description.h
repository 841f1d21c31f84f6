// Text and JSON forms of what a daemon reports.
#pragma once

#include <string>

#include "cli/connection.h"

namespace coflow {

// False once nothing more will be transferred.
bool IsRunning(const CoflowReport& report);
// Absent for a terminal status or an unknown deadline.
std::optional<Duration> GetRemainingTime(const StatusUpdate& update);

// "complete", "missed (deadline)", "pending, at risk".
std::string DescribeStatus(const StatusUpdate& update);
std::string DescribeStatus(std::string_view status, std::string_view miss_reason,
                           bool finished_late, bool at_risk);
// Sorted ids as ranges, "0-3, 7"; a long list is abbreviated.
std::string DescribeIds(std::vector<uint64_t> ids);
// "1 flow", "2 flows".
std::string DescribeCount(uint64_t count, std::string_view noun);
// "850 Mbps, limited by the disk". `info` is the result of AdminCommand::kGetInfo.
std::string DescribeCapacity(const nlohmann::json& info, PortSide side);
// Left-aligned columns; the first row is the header.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows);

nlohmann::json ToJson(const CoflowSpec& spec, const HostNames& hosts);
// The keys of the spec and of the update.
nlohmann::json ToJson(const CoflowSpec& spec, const StatusUpdate& update, const HostNames& hosts);
nlohmann::json ToJson(const CoflowReport& report, const HostNames& hosts);

// Prints `update` and returns kMissed for a missed coflow, otherwise kSuccess.
ExitCode PrintStatus(const Output& output, const CoflowSpec& spec, const StatusUpdate& update,
                     const HostNames& hosts);

}  // namespace coflow
