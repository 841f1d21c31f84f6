#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <csv.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <istream>

#include "base/error.h"
#include "harness/trace.h"

namespace coflow {
namespace {

using std::chrono::microseconds;

constexpr size_t kChunkBytes = 64 << 10;  // The header must be in the first chunk.
constexpr std::string_view kSeparators = ",;\t| ";

enum Column : uint8_t {
  kCoflow,
  kStart,
  kDeadline,
  kWeight,
  kSender,
  kReceiver,
  kBytes,
  kReady,
  kUser,
  kWork
};
constexpr size_t kColumnCount = 10;
constexpr std::array<std::string_view, kColumnCount> kColumnNames{
    "coflow",   "start_us", "deadline_us", "weight", "sender",
    "receiver", "bytes",    "ready_us",    "user",   "work_us"};
// A trace may omit these columns. The weight is then 1, and the others are 0.
constexpr uint32_t kOptionalColumns = 1U << kWeight | 1U << kReady | 1U << kUser | 1U << kWork;

// Returns kColumnCount for another name. Ignores letter case, quotes, spaces and byte order marks.
size_t FindColumn(std::string_view field) {
  std::string name;
  for (const char character : field) {
    if (absl::ascii_isalnum(character)) name += absl::ascii_tolower(character);
  }
  const auto matches = [&](std::string_view column) {
    std::string expected(column);
    std::erase(expected, '_');
    return name == expected;
  };
  return std::ranges::find_if(kColumnNames, matches) - kColumnNames.begin();
}

// Also accepts "12.0" and "1e+05", but not "12.000", whose zeros could be a group of thousands.
bool ParseInteger(std::string_view field, uint64_t& value) {
  const char* const field_end = field.data() + field.size();
  const auto [end, status] = std::from_chars(field.data(), field_end, value);
  const std::string_view rest(end, field_end);
  if (status != std::errc()) return false;
  if (rest.empty() || rest == ".0" || rest == ".00") return true;
  double number = 0;
  if (rest.find_first_of("eE") == std::string_view::npos ||
      std::from_chars(field.data(), field_end, number) != std::from_chars_result{field_end, {}} ||
      number >= 0x1p53) {
    return false;
  }
  value = static_cast<uint64_t>(number);
  return static_cast<double>(value) == number;
}

struct Header {
  std::string text;  // In lowercase.
  char separator = ',';
  std::vector<size_t> columns;   // For each field; kColumnCount if it is ignored.
  uint32_t omitted_columns = 0;  // One bit for each Column.
  size_t end_offset = 0;
  uint64_t line = 1;

  [[nodiscard]] size_t CountKnownColumns() const {
    return columns.size() - std::ranges::count(columns, kColumnCount);
  }
};

// The header is the first line with the most column names.
Result<Header> FindHeader(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "1: the file has NUL bytes (UTF-16, compressed or binary); save it as UTF-8 CSV");
  }
  Header best;
  uint64_t line = 1;
  for (size_t start = 0; start < text.size() && best.CountKnownColumns() < kColumnCount; ++line) {
    const size_t end = std::min(text.find_first_of("\r\n", start), text.size());
    for (const char separator : kSeparators) {
      Header header{.text = absl::AsciiStrToLower(std::string(text.substr(start, end - start))),
                    .separator = separator,
                    .end_offset = end,
                    .line = line};
      const std::vector<std::string> fields = absl::StrSplit(header.text, separator);
      for (const std::string& field : fields) header.columns.push_back(FindColumn(field));
      if (header.CountKnownColumns() > best.CountKnownColumns()) best = std::move(header);
    }
    start = end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
  }
  if (best.CountKnownColumns() == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "1: expected the CSV header {}, or the \"port_count coflow_count\" and line "
                     "feed of a coflow-benchmark trace",
                     fmt::join(kColumnNames, ","));
  }
  for (size_t column = 0; column < kColumnCount; ++column) {
    const auto count = std::ranges::count(best.columns, column);
    if (count == 0) best.omitted_columns |= 1U << column;
    if (count <= 1 && (best.omitted_columns & ~kOptionalColumns) == 0) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{}: the header has {} column {}; expected {}",
                     best.line, count == 0 ? "no" : "more than one", kColumnNames[column],
                     fmt::join(kColumnNames, ","));
  }
  // A default must not silently replace a column that has another unit or spelling.
  for (const auto& [column, stem] :
       {std::pair{kWeight, "weight"}, {kReady, "ready"}, {kWork, "work_"}}) {
    const std::string_view name = kColumnNames[column];
    if ((best.omitted_columns >> column & 1) == 0 || best.text.find(stem) == std::string::npos) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}: the header has a column that resembles {}; rename or remove it",
                     best.line, name);
  }
  return best;
}

class RowParser {
 public:
  RowParser(Header header, uint32_t host_count) : header_(std::move(header)), line_(header_.line) {
    trace_.host_count = host_count;
    trace_.has_work = (header_.omitted_columns >> kWork & 1) == 0;
    const uint64_t max_host = host_count - 1;
    limits_ = {{{0, UINT64_MAX},
                {0, kMaxTraceStart / microseconds(1)},
                {1, kMaxTimeout / microseconds(1)},
                {1, kMaxWeight},
                {0, max_host},
                {0, max_host},
                {0, kMaxFlowBytes},
                {0, UINT32_MAX},
                {0, kMaxTraceUser},
                {0, UINT32_MAX}}};
    values_[kWeight] = 1;
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, header_.separator);
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  Result<> Parse(std::string_view text) {
    csv_parse(&parser_, text.data(), text.size(), OnField, OnRow, this);
    if (csv_error(&parser_) != CSV_SUCCESS) Fail(csv_strerror(csv_error(&parser_)));
    if (csv_get_buffer_size(&parser_) > kChunkBytes) Fail("a field is longer than 64 KiB");
    if (!error_.empty()) return tl::unexpected(Error{ErrorCode::kInvalidArgument, error_});
    return {};
  }

  Result<Trace> Finish() {
    csv_fini(&parser_, OnField, OnRow, this);
    if (trace_.flows.empty()) Fail("the trace has no rows");
    if (!error_.empty()) return tl::unexpected(Error{ErrorCode::kInvalidArgument, error_});
    if (!std::ranges::is_sorted(row_coflows_)) GroupRows();
    trace_.Normalize();
    return std::move(trace_);
  }

 private:
  static void OnField(void* data, size_t size, void* self) {
    static_cast<RowParser*>(self)->HandleField({static_cast<const char*>(data), size});
  }
  static void OnRow(int terminator, void* self) {
    static_cast<RowParser*>(self)->HandleRow(terminator);
  }

  void Fail(std::string_view cause) {
    if (error_.empty()) error_ = fmt::format("{}: {}", line_, cause);
  }

  void HandleField(std::string_view field) {
    const size_t index = field_count_++;
    if (field.empty() || is_skipped_row_) return;
    if (index >= header_.columns.size()) {
      return Fail(fmt::format("the row has more than the header's {} fields", index));
    }
    const size_t column = header_.columns[index];
    if (column == kColumnCount) return;
    const bool is_integer = ParseInteger(field, values_[column]);
    const uint64_t value = values_[column];
    const auto [low, high] = limits_[column];
    if (is_integer && value >= low && value <= high) {
      present_columns_ |= 1U << column;
    } else if (present_columns_ == 0 && (field.starts_with("# ") || FindColumn(field) == column)) {
      is_skipped_row_ = true;  // A comment, or the header again.
    } else {
      Fail(fmt::format("{} must be an integer from {} to {}{}, without digit grouping, got \"{}\"",
                       kColumnNames[column], low, high,
                       column == kSender || column == kReceiver ? " (below --hosts)" : "",
                       absl::CHexEscape(std::string(field.substr(0, 40)))));
    }
  }

  void HandleRow(int terminator) {
    if (present_columns_ != 0 && error_.empty()) AddRow();
    const bool ends_crlf = terminator == '\n' && previous_terminator_ == '\r' && field_count_ == 0;
    line_ += ends_crlf ? 0 : 1;
    previous_terminator_ = terminator;
    field_count_ = 0;
    present_columns_ = 0;
    is_skipped_row_ = false;
  }

  void AddRow() {
    if (const size_t column = std::countr_one(present_columns_ | header_.omitted_columns);
        column < kColumnCount) {
      return Fail(fmt::format("{} is missing", kColumnNames[column]));
    }
    if (trace_.flows.size() == kMaxTraceRowCount) {
      return Fail(fmt::format("the trace has more than {} rows", kMaxTraceRowCount));
    }
    const TraceCoflow row{.label = values_[kCoflow],
                          .start = microseconds(values_[kStart]),
                          .timeout = microseconds(values_[kDeadline]),
                          .weight = static_cast<uint32_t>(values_[kWeight]),
                          .first_flow = trace_.flows.size(),
                          .user = static_cast<uint16_t>(values_[kUser])};
    const auto [entry, is_new] = indices_.try_emplace(row.label, trace_.coflows.size(), line_);
    const auto [index, first_line] = entry->second;
    if (index == kMaxTraceCoflowCount) {
      return Fail(fmt::format("the trace has more than {} coflows", kMaxTraceCoflowCount));
    }
    if (is_new) trace_.coflows.push_back(row);
    TraceCoflow& coflow = trace_.coflows[index];
    if (coflow.start != row.start || coflow.timeout != row.timeout || coflow.weight != row.weight ||
        coflow.user != row.user) {
      return Fail(
          fmt::format("start_us, deadline_us, weight or user of coflow {} differs from line {}",
                      row.label, first_line));
    }
    if (++coflow.flow_count > kMaxFlowCount) {
      return Fail(fmt::format("coflow {} has more than {} flows", row.label, kMaxFlowCount));
    }
    row_coflows_.push_back(index);
    trace_.flows.push_back({.bytes = values_[kBytes],
                            .ready_us = static_cast<uint32_t>(values_[kReady]),
                            .sender = static_cast<HostId>(values_[kSender]),
                            .receiver = static_cast<HostId>(values_[kReceiver]),
                            .work_us = static_cast<uint32_t>(values_[kWork])});
  }

  // A counting sort of the rows by coflow.
  void GroupRows() {
    uint64_t end = 0;
    for (TraceCoflow& coflow : trace_.coflows) coflow.first_flow = end += coflow.flow_count;
    std::vector<TraceFlow> grouped(trace_.flows.size());
    for (size_t row = 0; row < grouped.size(); ++row) {
      grouped[--trace_.coflows[row_coflows_[row]].first_flow] = trace_.flows[row];
    }
    trace_.flows = std::move(grouped);
  }

  Header header_;
  uint64_t line_;
  csv_parser parser_{};
  std::array<std::pair<uint64_t, uint64_t>, kColumnCount> limits_;
  std::array<uint64_t, kColumnCount> values_{};
  size_t field_count_ = 0;
  uint32_t present_columns_ = 0;
  bool is_skipped_row_ = false;
  int previous_terminator_ = 0;
  std::string error_;
  Trace trace_;
  std::vector<CoflowIndex> row_coflows_;
  absl::flat_hash_map<uint64_t, std::pair<CoflowIndex, uint64_t>> indices_;  // Index, first line.
};

// Errors start with the line number.
Result<Trace> ParseRows(std::istream& input, uint32_t host_count) {
  std::string buffer(kChunkBytes, '\0');
  const auto read_chunk = [&] {
    input.read(buffer.data(), static_cast<std::streamsize>(buffer.size()));
    return std::string_view(buffer.data(), input.gcount());
  };
  std::string_view chunk = read_chunk();
  const auto header = FindHeader(chunk);
  if (!header) return tl::unexpected(header.error());
  RowParser parser(*header, host_count);
  chunk.remove_prefix(header->end_offset);
  do {
    if (auto parsed = parser.Parse(chunk); !parsed) return tl::unexpected(parsed.error());
  } while (!(chunk = read_chunk()).empty());
  return parser.Finish();
}

}  // namespace

Result<Trace> ParseTrace(std::istream& input, std::string_view name, uint32_t host_count) {
  auto trace = ParseRows(input, host_count);
  if (input.bad()) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot read trace {}: {}", name,
                     std::strerror(errno));
  }
  if (!trace) return MakeError(trace.error().code, "{}: line {}", name, trace.error().message);
  return trace;
}

}  // namespace coflow
