// The --report option of `sim` and `bench`.
#pragma once

#include <filesystem>
#include <span>

#include "cli/command.h"
#include "report/page.h"

namespace coflow {

// Fails unless `path` can be created, or holds an earlier report. Other files are never replaced.
Result<> CheckReportPath(const std::filesystem::path& path);
Result<> WriteReport(const std::filesystem::path& path, std::span<const NamedResult> results);

class ReportOption {
 public:
  // The path is checked while parsing, so that a mistake does not waste a run.
  void AddOption(CLI::App& app);
  // Writes the page if --report was given.
  [[nodiscard]] Result<> Write(const std::string& name, const nlohmann::ordered_json& result) const;

 private:
  std::string path_;
};

}  // namespace coflow
