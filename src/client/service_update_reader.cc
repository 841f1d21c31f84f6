#include "client/service_update_reader.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "base/error.h"

namespace coflow {
namespace {

// It holds kMaxShardCount ids of 20 digits.
constexpr size_t kMaxUpdateLineBytes = 512 << 10;

template <typename Integer>
std::optional<Integer> ParseDecimal(absl::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace

Result<std::vector<uint64_t>> ParseShardIds(std::string_view name, std::string_view text) {
  std::vector<uint64_t> ids;
  if (text.empty()) return ids;
  for (const absl::string_view item :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    const size_t dash = item.find('-');
    const auto first = ParseDecimal<uint64_t>(item.substr(0, dash));
    const auto last = dash == item.npos ? first : ParseDecimal<uint64_t>(item.substr(dash + 1));
    if (!first || !last || *last < *first) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} must be decimal integers or ranges such as 0-3, got {:?}", name,
                       std::string(item.substr(0, 100)));
    }
    if (*last - *first >= kMaxShardCount - ids.size()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} must have at most {} ids, got more with {:?}", name, kMaxShardCount,
                       std::string(item));
    }
    for (uint64_t offset = 0; offset <= *last - *first; ++offset) ids.push_back(*first + offset);
  }
  return ids;
}

Result<ServiceUpdate> ParseServiceUpdate(std::string_view line) {
  ServiceUpdate update;
  for (const absl::string_view word : absl::StrSplit(absl::string_view(line.data(), line.size()),
                                                     absl::ByAnyChar(" \t\r"), absl::SkipEmpty())) {
    const std::string_view text(word.data(), word.size());
    const std::string_view value = text.substr(text.find('=') + 1);
    if (text.starts_with("shard_ids=")) {
      Result<std::vector<uint64_t>> ids = ParseShardIds("shard_ids", value);
      if (!ids) return tl::unexpected(ids.error());
      update.shard_ids = std::move(*ids);
    } else if (text.starts_with("version=")) {
      update.version = value;
    } else if (!text.starts_with("weight=") ||
               !(update.weight = ParseDecimal<uint32_t>({value.data(), value.size()}))) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "an update must consist of shard_ids=IDS, version=TEXT and weight=N, got {:?}",
          text.substr(0, 100));
    }
  }
  return update;
}

Result<> ServiceUpdateReader::Open(const std::filesystem::path& path) {
  std::error_code error;
  // A reader that can also write never sees the end of a named pipe; see fifo(7).
  const int mode = std::filesystem::is_fifo(path, error) ? O_RDWR : O_RDONLY;
  input_ = ipc::Descriptor(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                       : open(path.c_str(), mode | O_CLOEXEC));
  if (input_.IsOpen()) return {};
  return ipc::MakeSystemError(errno, fmt::format("cannot open --updates {:?}", path.string()));
}

std::vector<Result<ServiceUpdate>> ServiceUpdateReader::ReadUpdates() {
  std::vector<Result<ServiceUpdate>> updates;
  std::array<char, 4096> buffer{};
  const ssize_t size = TEMP_FAILURE_RETRY(read(input_.Get(), buffer.data(), buffer.size()));
  if (size < 0) {
    updates.emplace_back(ipc::MakeSystemError(errno, "cannot read --updates"));
    line_.clear();
  }
  if (size <= 0) input_ = ipc::Descriptor();
  for (const char character : size > 0 ? std::string_view(buffer.data(), size) : "\n") {
    if (character != '\n') {
      if (line_.size() <= kMaxUpdateLineBytes) line_ += character;
      continue;
    }
    if (line_.size() > kMaxUpdateLineBytes) {
      updates.emplace_back(MakeError(ErrorCode::kInvalidArgument,
                                     "an update must have at most {} bytes", kMaxUpdateLineBytes));
    } else if (!line_.empty()) {
      updates.push_back(ParseServiceUpdate(line_));
    }
    line_.clear();
  }
  return updates;
}

}  // namespace coflow
