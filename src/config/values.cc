#include "config/values.h"

#include <charconv>
#include <sstream>

#include "absl/strings/ascii.h"
#include "absl/time/time.h"
#include "base/duration_parser.h"

namespace coflow::schema {
namespace {

constexpr size_t kMaxNameSize = 253;
constexpr size_t kMaxQuotedSize = 120;

constexpr std::pair<std::string_view, double> kByteUnits[] = {
    {"", 1},      {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
    {"tb", 1e12}, {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};

std::string FormatNode(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

bool IsValidName(std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  };
  return !name.empty() && name.size() <= kMaxNameSize && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, is_name_character);
}

std::optional<uint64_t> ParseByteSize(const toml::node& node) {
  if (node.is_number()) return node.value<uint64_t>();
  const std::string text =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(node.value_or(std::string())));
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  std::string unit = text.substr(end - text.data());
  absl::StripLeadingAsciiWhitespace(&unit);
  for (const auto& [name, factor] : kByteUnits) {
    if (error == std::errc() && name == unit && number >= 0 && number * factor < 0x1p63) {
      return static_cast<uint64_t>(number * factor);
    }
  }
  return std::nullopt;
}

std::string FormatDuration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace

tl::unexpected<Error> MakeValueError(const toml::node& node, std::string_view expected) {
  std::string actual = node.is_table()   ? "a table"
                       : node.is_array() ? "an array"
                                         : FormatNode(node);
  if (actual.size() > kMaxQuotedSize)
    actual = fmt::format("a string of {} bytes", node.value_or(std::string()).size());
  return MakeError(ErrorCode::kInvalidArgument, "must be {}, not {}", expected, actual);
}

Result<> ReadValue(const toml::node& node, bool& field, Flag /*rule*/) {
  if (!node.is_boolean()) return MakeValueError(node, "true or false");
  field = node.value_or(false);
  return {};
}

Result<> ReadValue(const toml::node& node, uint64_t& field, const ByteSize& rule) {
  const std::optional<uint64_t> value = ParseByteSize(node);
  if (!value || *value < rule.minimum || *value > rule.maximum) {
    return MakeValueError(node, fmt::format("from {} to {} bytes, as an integer or like \"4 MiB\"",
                                            rule.minimum, rule.maximum));
  }
  field = *value;
  return {};
}

Result<> ReadValue(const toml::node& node, Duration& field, const Range<Duration>& rule) {
  const std::optional<Duration> value = TryParseDuration(node.value_or(std::string()));
  if (!value || *value < rule.minimum || *value > rule.maximum) {
    return MakeValueError(node,
                          fmt::format("a duration from {} to {}, in quotes and with a unit",
                                      FormatDuration(rule.minimum), FormatDuration(rule.maximum)));
  }
  field = *value;
  return {};
}

Result<> ReadValue(const toml::node& node, std::string& field, HostName /*rule*/) {
  field = node.value_or(std::string());
  // A name of digits alone could not be told from an id.
  if (!IsValidName(field) || std::ranges::all_of(field, absl::ascii_isdigit)) {
    return MakeValueError(node,
                          "a string of at most 253 letters, digits, '.', '-' and '_' that starts "
                          "with a letter or digit and is not a number");
  }
  return {};
}

Result<> ReadValue(const toml::node& node, std::string& field, Label /*rule*/) {
  field = node.value_or(std::string());
  if (IsValidName(field)) return {};
  return MakeValueError(node,
                        "a string of at most 253 letters, digits, '.', '-' and '_' that starts "
                        "with a letter or digit");
}

Result<> ReadValue(const toml::node& node, std::string& field, Address /*rule*/) {
  if (!node.is_string()) return MakeValueError(node, "a string like \"10.0.0.1:7400\"");
  field = node.value_or(std::string());
  const Result<Endpoint> endpoint = ParseEndpoint(field);
  if (endpoint) return {};
  return MakeError(ErrorCode::kInvalidArgument, "is invalid: {}", endpoint.error().message);
}

Result<> ReadValue(const toml::node& node, std::string& field, BindAddress /*rule*/) {
  field = node.value_or(std::string());
  if (ParseBindAddress(field, 0)) return {};
  return MakeValueError(node,
                        R"(an IP address with an optional port, like "0.0.0.0" or "[::]:7400")");
}

Result<> ReadValue(const toml::node& node, std::string& field, Path rule) {
  field = node.value_or(std::string());
  if (field.empty() || field.size() > rule.max_size || field.find('\0') != std::string::npos) {
    return MakeValueError(node, fmt::format("a path of 1 to {} bytes", rule.max_size));
  }
  return {};
}

Result<> ReadValue(const toml::node& node, std::set<HostId>& field, const Range<HostId>& rule) {
  if (!node.is_array()) return MakeValueError(node, "an array of host ids, like [3, 7]");
  for (const toml::node& element : *node.as_array()) {
    HostId id = 0;
    if (const Result<> result = ReadValue(element, id, rule); !result) {
      return MakeError(ErrorCode::kInvalidArgument, "has an element that {}",
                       result.error().message);
    }
    field.insert(id);
  }
  return {};
}

std::string FormatValue(const std::set<HostId>& value) {
  return fmt::format("[{}]", fmt::join(value, ", "));
}

std::string FormatValue(const std::string& value) {
  return FormatNode(toml::value<std::string>(value));
}

std::string FormatValue(Duration value) { return FormatValue(FormatDuration(value)); }

}  // namespace coflow::schema
