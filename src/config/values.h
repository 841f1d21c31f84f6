// Converts single values of the cluster file from and to TOML.
#pragma once

#include <toml++/toml.h>

#include "base/error.h"
#include "config/schema.h"

namespace coflow::schema {

// An error's message completes the sentence "<key> ...".
Result<> ReadValue(const toml::node& node, bool& field, Flag rule);
Result<> ReadValue(const toml::node& node, uint64_t& field, const ByteSize& rule);
Result<> ReadValue(const toml::node& node, Duration& field, const Range<Duration>& rule);
Result<> ReadValue(const toml::node& node, std::string& field, HostName rule);
Result<> ReadValue(const toml::node& node, std::string& field, Label rule);
Result<> ReadValue(const toml::node& node, std::string& field, Address rule);
Result<> ReadValue(const toml::node& node, std::string& field, BindAddress rule);
Result<> ReadValue(const toml::node& node, std::string& field, Path rule);
Result<> ReadValue(const toml::node& node, std::set<HostId>& field, const Range<HostId>& rule);

tl::unexpected<Error> MakeValueError(const toml::node& node, std::string_view expected);

template <typename T>
Result<> ReadValue(const toml::node& node, T& field, const Range<T>& rule) {
  const std::optional<T> value = node.is_number() ? node.value<T>() : std::nullopt;
  if (!value || !(*value >= rule.minimum && *value <= rule.maximum)) {
    return MakeValueError(
        node, fmt::format("{} from {} to {}", std::is_integral_v<T> ? "an integer" : "a number",
                          rule.minimum, rule.maximum));
  }
  field = *value;
  return {};
}

std::string FormatValue(const std::string& value);
std::string FormatValue(Duration value);
std::string FormatValue(const std::set<HostId>& value);

template <typename T>
std::string FormatValue(T value) {
  return fmt::to_string(value);
}

}  // namespace coflow::schema
