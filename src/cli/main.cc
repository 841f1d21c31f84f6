#include <algorithm>
#include <array>
#include <cstdio>
#include <exception>
#include <map>
#include <tuple>

#include "base/descriptor_limit.h"
#include "cli/command.h"

namespace coflow {
namespace {

constexpr std::array kGroupNames{"Transfer", "Inspection", "Administration", "Testing"};

constexpr const char* kFooter =
    "Exit status: 0 success, 1 other failure, 2 bad argument, 3 coflow missed, 4 outcome unknown,\n"
    "5 daemon unavailable, 6 permission denied, 7 not found, 8 conflict, 9 quota or disk full,\n"
    "10 data loss, 11 check failed. Run `coflow COMMAND --help` for a command's options.";

struct BoundCommand {
  CLI::App* app;
  std::unique_ptr<Command> command;
};

// Adds only the command that `first_argument` names, which starts faster, or else all commands.
std::vector<BoundCommand> AddCommands(CLI::App& root, std::string_view first_argument,
                                      bool& is_json) {
  std::vector<CommandEntry>& entries = GetCommandRegistry();
  const auto is_other = [&](const CommandEntry& entry) {
    return entry.name.substr(0, entry.name.find(' ')) != first_argument;
  };
  if (!std::ranges::all_of(entries, is_other)) std::erase_if(entries, is_other);
  std::ranges::sort(entries, {},
                    [](const CommandEntry& entry) { return std::tie(entry.group, entry.name); });
  std::map<std::string, CLI::App*> apps;
  std::vector<BoundCommand> commands;
  for (const CommandEntry& entry : entries) {
    const size_t space_index = entry.name.rfind(' ');
    const bool is_nested = space_index != std::string::npos;
    CLI::App* parent = is_nested ? apps.at(entry.name.substr(0, space_index)) : &root;
    CLI::App* app = parent->add_subcommand(entry.name.substr(space_index + 1), entry.description);
    app->group(is_nested ? "Commands" : kGroupNames.at(static_cast<size_t>(entry.group)));
    apps[entry.name] = app;
    if (!entry.create) continue;
    commands.push_back({app, entry.create()});
    commands.back().command->AddOptions(*app);
    app->add_flag("--json", is_json, "Print results as JSON, one object per line");
  }
  return commands;
}

ExitCode RunCommandLine(int argument_count, char** arguments) {
  CLI::App root("Transfers groups of flows (coflows) between hosts before a deadline.", "coflow");
  root.set_version_flag("--version", "coflow " COFLOW_VERSION);
  root.require_subcommand(0, 1);
  bool is_json = false;
  const std::vector<BoundCommand> commands =
      AddCommands(root, argument_count > 1 ? arguments[1] : "", is_json);
  root.footer(kFooter);  // Set last, since subcommands inherit it.

  try {
    ParseCommandLine(root, argument_count, arguments);
  } catch (const CLI::Success& request) {
    root.exit(request);
    return ExitCode::kSuccess;
  } catch (const CLI::ParseError& error) {
    is_json = std::any_of(arguments, arguments + argument_count,
                          [](std::string_view argument) { return argument == "--json"; });
    Output(is_json).PrintError(
        {ErrorCode::kInvalidArgument, std::string(error.what()) + " (see --help)"});
    return ExitCode::kUsage;
  }

  const Output output(is_json);
  // Nested commands sort after their parents, so the reverse order finds the innermost.
  const auto selected = std::find_if(commands.rbegin(), commands.rend(),
                                     [](const BoundCommand& bound) { return bound.app->parsed(); });
  if (selected == commands.rend()) {
    std::fputs(root.help().c_str(), stderr);
    return ExitCode::kUsage;
  }
  const Result<ExitCode> result = selected->command->Run(output);
  if (!result) {
    output.PrintError(result.error());
    return GetExitCode(result.error().code);
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    std::fputs("coflow: cannot write to stdout\n", stderr);
    return ExitCode::kFailure;
  }
  return *result;
}

}  // namespace
}  // namespace coflow

int main(int argument_count, char** arguments) {
  coflow::ReserveStandardDescriptors();
  try {
    return static_cast<int>(coflow::RunCommandLine(argument_count, arguments));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "coflow: internal: %s\n", error.what());
    return static_cast<int>(coflow::ExitCode::kFailure);
  }
}
