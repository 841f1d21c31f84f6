#pragma once

#include <string_view>

namespace coflow {

// The end of a Read's kNotFound message for a flow that this host has never had. A released flow
// has the same error code.
inline constexpr std::string_view kForeignFlowMessage = "has another receiver, or does not exist";

}  // namespace coflow
