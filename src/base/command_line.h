// Argument parsing for the programs that link CLI11, without the conversions by which CLI11 changes
// a value: "010" to 8, "" to 0 or absent, "-1" to 2^64 - 1, and "[a,b]" to two arguments.
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <string>
#include <vector>

namespace coflow {

// A CLI11 transformer. Removes leading zeros, or returns an error message.
template <typename Integer>
std::string NormalizeDecimalInteger(std::string& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) {
    return std::string(std::is_signed_v<Integer> ? "expected a" : "expected a non-negative") +
           " decimal integer of at most 64 bits, got \"" + text + '"';
  }
  text = std::to_string(value);
  return {};
}

// An option is an integer if its type name is INT, UINT, N or UID.
inline void RequireDecimalIntegers(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string description = option->get_type_name();
    const std::string type = description.substr(0, description.find(':'));
    if (type == "INT") {
      option->transform(CLI::Validator(NormalizeDecimalInteger<int64_t>, ""));
    } else if (type == "UINT" || type == "N" || type == "UID") {
      option->transform(CLI::Validator(NormalizeDecimalInteger<uint64_t>, ""));
    }
  }
  for (CLI::App* subcommand : app.get_subcommands({})) RequireDecimalIntegers(*subcommand);
}

// Adds a positional that takes all remaining arguments unchanged. CLI11 expands brackets unless
// allow_extra_args is off, and it then fills a positional only up to its minimum count, which
// TakeAll does not enforce.
inline CLI::Option* AddArgumentList(CLI::App& app, const std::string& name,
                                    std::vector<std::string>& values,
                                    const std::string& description) {
  constexpr int kMaxCount = CLI::detail::expected_max_vector_size;
  return app.add_option(name, values, description)
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->expected(kMaxCount / 2, kMaxCount)
      ->allow_extra_args(false);
}

// True if CLI11 takes the argument after `argument` as an option's value, whatever its text.
inline bool TakesNextArgument(const CLI::App& command, const std::string& argument) {
  const auto takes_value = [&](const std::string& name) {
    const CLI::Option* option = command.get_option_no_throw(name);
    return option != nullptr && option->get_items_expected_min() > 0;
  };
  if (argument.starts_with("--")) return takes_value(argument);
  if (!argument.starts_with('-')) return false;
  for (size_t index = 1; index < argument.size(); ++index) {
    if (takes_value({'-', argument[index]})) return index + 1 == argument.size();
  }
  return false;
}

// Unless "--" precedes the positional PROGRAM, CLI11 removes "--" and the command's options from
// the program's arguments. `command` has parsed `arguments`.
inline void RequireIntactProgram(const CLI::App& command,
                                 const std::vector<std::string>& arguments) {
  const CLI::Option* program = command.get_option_no_throw("PROGRAM");
  if (program == nullptr || program->empty()) return;
  const std::vector<std::string>& words = program->results();
  const auto is_program = [&](const CLI::Option* option) { return option == program; };
  const std::vector<CLI::Option*>& options = command.parse_order();
  if (std::all_of(std::ranges::find_if(options, is_program), options.end(), is_program) &&
      std::equal(words.rbegin(), words.rend(), arguments.rbegin())) {
    return;
  }
  throw CLI::ValidationError("an option follows PROGRAM " + words.front() +
                             "; write the command's options, then --, then PROGRAM");
}

// Replaces CLI::App::parse, and throws the same exceptions.
inline void ParseCommandLine(CLI::App& app, int argc, const char* const* argv) {
  RequireDecimalIntegers(app);
  std::vector<std::string> arguments;
  const CLI::App* command = &app;
  bool is_after_separator = false;
  for (int index = 1; index < argc; ++index) {
    const std::string argument = arguments.emplace_back(argv[index]);
    is_after_separator |= argument == "--";
    if (is_after_separator) continue;
    if (TakesNextArgument(*command, argument) && index + 1 < argc) {
      arguments.emplace_back(argv[++index]);
    } else if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      // For "--name=", CLI11 would take the next argument as the value.
      arguments.back().pop_back();
      arguments.emplace_back();
    } else if (argument == "++") {  // CLI11 would drop it, as the end of the subcommand.
      throw CLI::ValidationError("the argument ++ must follow --");
    } else {
      for (const CLI::App* subcommand : command->get_subcommands({})) {
        if (subcommand->check_name(argument)) command = subcommand;
      }
    }
  }
  app.parse(std::vector(arguments.rbegin(), arguments.rend()));
  RequireIntactProgram(*command, arguments);
}

}  // namespace coflow
