#include "commands/report_file.h"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/error.h"
#include "cli/file_io.h"

namespace coflow {
namespace {

std::filesystem::path GetDirectory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

Result<> CheckReportPath(const std::filesystem::path& path) {
  if (!path.has_filename()) {
    return MakeError(ErrorCode::kInvalidArgument, "the report's path must name a file, got {:?}",
                     path.string());
  }
  if (access((GetDirectory(path) / ".").c_str(), W_OK) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot create {}: {}", path.string(),
                     std::strerror(errno));
  }
  std::error_code ignored;
  const auto status = std::filesystem::symlink_status(path, ignored);
  if (!exists(status)) return {};
  std::string start(kReportSignature.size(), '\0');
  if (is_regular_file(status)) std::ifstream(path).read(start.data(), std::ssize(start));
  if (start != kReportSignature) {
    return MakeError(ErrorCode::kConflict,
                     "{} exists and is not a coflow report; choose another path", path.string());
  }
  return {};
}

Result<> WriteReport(const std::filesystem::path& path, std::span<const NamedResult> results) {
  return CheckReportPath(path)
      .and_then([&] { return RenderReport(results); })
      .and_then([&](const std::string& page) {
        return WriteOutputFile(path, std::as_bytes(std::span(page)), /*overwrite=*/true);
      });
}

void ReportOption::AddOption(CLI::App& app) {
  app.add_option("--report", path_, "Also write the result as a self-contained HTML page")
      ->type_name("PATH")
      ->check([](const std::string& path) {
        const Result<> checked = CheckReportPath(path);
        return checked ? std::string() : checked.error().message;
      });
}

Result<> ReportOption::Write(const std::string& name, const nlohmann::ordered_json& result) const {
  if (path_.empty()) return {};
  const NamedResult named{name, result};
  return WriteReport(path_, {&named, 1});
}

}  // namespace coflow
