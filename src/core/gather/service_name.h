#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace coflow {

// A service is identified by its owner's uid and its name.
using ServiceName = std::pair<uint32_t, std::string>;
using ServiceNameView = std::pair<uint32_t, std::string_view>;

struct ServiceNameLess {
  using is_transparent = void;  // NOLINT(readability-identifier-naming): std::map requires it.
  bool operator()(ServiceNameView left, ServiceNameView right) const { return left < right; }
};

}  // namespace coflow
