#include "cli/command.h"

#include <fmt/format.h>

#include <cstdio>

#include "cli/quantity.h"

namespace coflow {
namespace {

void PrintLine(std::FILE* stream, std::string_view text) {
  const std::string line = std::string(text) + '\n';
  std::fwrite(line.data(), 1, line.size(), stream);
  std::fflush(stream);
}

template <typename T>
CLI::Option* AddParsedOption(CLI::App& app, const std::string& name, T& value,
                             const std::string& description, Result<T> (*parse)(std::string_view)) {
  const auto assign = [name, &value, parse](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return app.add_option_function<std::string>(name, assign, description);
}

}  // namespace

ExitCode GetExitCode(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return ExitCode::kUsage;
    case ErrorCode::kPermissionDenied:
      return ExitCode::kPermissionDenied;
    case ErrorCode::kNotFound:
      return ExitCode::kNotFound;
    case ErrorCode::kConflict:
      return ExitCode::kConflict;
    case ErrorCode::kResourceExhausted:
      return ExitCode::kResourceExhausted;
    case ErrorCode::kMissed:
      return ExitCode::kMissed;
    case ErrorCode::kOutcomeUnknown:
      return ExitCode::kOutcomeUnknown;
    case ErrorCode::kDataLoss:
      return ExitCode::kDataLoss;
    case ErrorCode::kUnavailable:
      return ExitCode::kUnavailable;
    case ErrorCode::kInternal:
      break;
  }
  return ExitCode::kFailure;
}

void Output::PrintResult(const nlohmann::ordered_json& json, std::string_view text) const {
  if (is_json_) {
    // File names need not be valid UTF-8.
    PrintLine(stdout, json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (!text.empty()) {
    if (text.ends_with('\n')) text.remove_suffix(1);
    PrintLine(stdout, text);
  }
}

void Output::PrintNotice(std::string_view text) const {
  if (!is_json_) PrintLine(stderr, text);
}

void Output::PrintError(const Error& error) const {
  PrintLine(stderr, fmt::format("coflow: {}: {}", GetName(error.code), error.message));
  PrintResult({{"error", {{"code", GetName(error.code)}, {"message", error.message}}}}, {});
}

std::vector<CommandEntry>& GetCommandRegistry() {
  static std::vector<CommandEntry> registry;
  return registry;
}

CLI::Option* AddDurationOption(CLI::App& app, const std::string& name, Duration& value,
                               const std::string& description) {
  CLI::Option* option = AddParsedOption(app, name, value, description, ParseDuration);
  if (value != Duration::zero()) option->default_str(FormatDuration(value, ""));
  return option->type_name("DURATION");
}

CLI::Option* AddSizeOption(CLI::App& app, const std::string& name, uint64_t& value,
                           const std::string& description) {
  CLI::Option* option = AddParsedOption(app, name, value, description, ParseSize);
  if (value != 0) option->default_str(std::to_string(value));
  return option->type_name("SIZE");
}

}  // namespace coflow
