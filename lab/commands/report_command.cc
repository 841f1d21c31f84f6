#include <cstring>
#include <fstream>

#include "base/error.h"
#include "commands/report_file.h"

namespace coflow {
namespace {

constexpr size_t kMaxResultBytes = 1 << 20;
constexpr int kMaxResultDepth = 16;

Result<NamedResult> LoadResult(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string text(kMaxResultBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot read {}: {}", path.string(),
                     std::strerror(errno));
  }
  text.resize(file.gcount());
  // Copying a value recurses, so deep nesting would overflow the stack.
  const auto limit_depth = [](int depth, auto /*event*/, auto& /*value*/) {
    return depth <= kMaxResultDepth;
  };
  auto result = nlohmann::ordered_json::parse(text, limit_depth, /*allow_exceptions=*/false);
  if (text.size() > kMaxResultBytes || !result.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} must hold one JSON object of at most {} bytes, as printed by `sim --json` "
                     "or `bench --json`",
                     path.string(), kMaxResultBytes);
  }
  const bool has_extension = path.extension() == ".json";
  return NamedResult{(has_extension ? path.stem() : path.filename()).string(), std::move(result)};
}

class ReportCommand final : public Command {
  void AddOptions(CLI::App& app) override {
    app.add_option("RESULT", result_paths_, "Up to 8 files from `sim --json` or `bench --json`")
        ->type_name("PATH")
        ->required();
    app.add_option("-o,--output", output_path_, "The page; replaces only an earlier report")
        ->type_name("PATH")
        ->required();
    app.footer(
        "Each result is named after its file. Example:\n"
        "  coflow sim --workload fanin --json > coflow.json\n"
        "  coflow sim --workload fanin --policy fair --json > fair.json\n"
        "  coflow report coflow.json fair.json -o report.html");
  }

  Result<ExitCode> Run(const Output& output) override {
    std::vector<NamedResult> results;
    std::set<std::string> names;
    for (const std::string& path : result_paths_) {
      Result<NamedResult> result = LoadResult(path);
      if (!result) return tl::unexpected(result.error());
      names.insert(result->name);
      results.push_back(std::move(*result));
    }
    if (names.size() < results.size()) {
      for (size_t index = 0; index < results.size(); ++index)
        results[index].name = result_paths_[index];
    }
    return WriteReport(output_path_, results).map([&] {
      output.PrintResult({{"path", output_path_}}, "wrote " + output_path_);
      return ExitCode::kSuccess;
    });
  }

  std::vector<std::string> result_paths_;
  std::string output_path_;
};

const CommandRegistrar<ReportCommand> kReport(
    "report", CommandGroup::kTesting, "Compare results of `sim` and `bench` on one HTML page");

}  // namespace
}  // namespace coflow
