// One self-contained HTML page for the results of `sim` and `bench`.
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "coflow/types.h"

namespace coflow {

// The first bytes of every page.
inline constexpr std::string_view kReportSignature = "<!DOCTYPE html>\n<!-- coflow report -->\n";

struct NamedResult {
  std::string name;
  nlohmann::ordered_json result;
};

// Takes 1 to kColorCount results. Only "offered" and "on_time" are required. Errors name
// the result and the key.
Result<std::string> RenderReport(std::span<const NamedResult> results);

}  // namespace coflow
