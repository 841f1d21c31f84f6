// The text of `coflow explain`. Its input is the JSON form of a coflow, which has the keys of a
// CoflowReport, those of an outcome (see AdminCommand::kListOutcomes), or both. Hosts are names.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace coflow {

// The timeline of `coflow`, and why it was demoted or missed. `competitors` holds the JSON forms of
// the coflows in its demotion cause that this host knows.
std::string ExplainCoflow(nlohmann::json coflow, const std::vector<nlohmann::json>& competitors);

// A table with one row for each outcome.
std::string SummarizeOutcomes(const std::vector<nlohmann::json>& outcomes);

}  // namespace coflow
