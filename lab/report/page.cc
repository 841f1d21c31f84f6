#include "report/page.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <stdexcept>

#include "base/error.h"
#include "report/chart.h"

namespace coflow {
namespace {

constexpr const char* kPageStart = R"(<html lang="en"><head><meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>coflow report</title>
<style>
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 960px; margin: 2em auto; padding: 0 1em; }
h1 { font-size: 1.5em; } h2 { font-size: 1.1em; margin: 1.6em 0 .3em; }
p { margin: .3em 0; opacity: .75; font-size: .9em; }
.cards { display: flex; flex-wrap: wrap; gap: .8em; }
.card { flex: 1 1 9em; border: 1px solid #8884; border-top: 5px solid var(--color); padding: .5em .8em;
  overflow-wrap: anywhere; }
.card b { display: block; font-size: 1.8em; } .violation { color: #d22; font-weight: bold; opacity: 1; }
.c0 { --color: #0072b2; } .c1 { --color: #e69f00; } .c2 { --color: #009e73; } .c3 { --color: #cc79a7; }
.c4 { --color: #56b4e9; } .c5 { --color: #d55e00; } .c6 { --color: #8c6bb1; } .c7 { --color: #8a8a3a; }
svg { width: 100%; } rect { fill: var(--color); }
polyline { fill: none; stroke: var(--color); stroke-width: 2; }
.dashed { stroke-dasharray: 5 4; stroke-width: 1.3; }
.grid { stroke: #8884; } .capacity { stroke: currentColor; }
text { fill: currentColor; font-size: 13px; text-anchor: middle; }
.end { text-anchor: end; } .small { font-size: 10.5px; }
.table { overflow-x: auto; } table { border-collapse: collapse; width: 100%; }
th, td { padding: .2em .6em; border-bottom: 1px solid #8884; text-align: right; overflow-wrap: anywhere; }
thead th { border-bottom: 3px solid var(--color, #888); }
tr > :first-child { text-align: left; font-weight: normal; overflow-wrap: normal; }
td { font-variant-numeric: tabular-nums; }
</style></head><body><h1>coflow report</h1>
)";

using Json = nlohmann::ordered_json;

constexpr double kMaxNumber = 1e15;

// Throws, as the JSON accessors do; RenderReport catches both.
double GetNumber(const Json& object, const char* key) {
  const Json value = object.is_object() ? object.value(key, Json()) : Json();
  if (!value.is_number() || value < 0 || value > kMaxNumber) {
    throw std::invalid_argument(fmt::format("\"{}\" must be a number from 0 to {:g}, got {:.40}",
                                            key, kMaxNumber, value.dump(-1, ' ', true)));
  }
  return value;
}

double ComputeShare(const Json& tally) {
  return std::min(GetNumber(tally, "on_time") / std::max(GetNumber(tally, "offered"), 1.0), 1.0);
}

std::string RenderCard(const NamedResult& run, size_t index) {
  std::string html =
      fmt::format(R"(<div class="card c{}">{}<b>{:.2f}%</b><p>{} of {} coflows on time</p>)", index,
                  EscapeHtml(run.name), std::floor(1e4 * ComputeShare(run.result) + 1e-9) / 100,
                  GetNumber(run.result, "on_time"), GetNumber(run.result, "offered"));
  if (const Json violations = run.result.value("violations", Json());
      violations.is_number() && violations > 0) {
    html += fmt::format(R"(<p class="violation">violations: {}</p>)", violations.dump());
  }
  return html + "</div>";
}

// The on-time share in ranges of one quantity, from rows such as those of "by_size".
class RangeChart {
 public:
  // Each of `units` is 1,000 times the one before.
  RangeChart(const char* key, const std::string& key_unit, std::vector<const char*> units)
      : key_(key),
        min_key_("min_" + key_unit),
        max_key_("max_" + key_unit),
        units_(std::move(units)) {}

  void AddRun(const NamedResult& run, size_t index, size_t run_count) {
    for (const Json& row : run.result.value(key_, Json::array())) {
      const bool is_unbounded = row.value(max_key_, Json()).is_null();
      const double bound = GetNumber(row, (is_unbounded ? min_key_ : max_key_).c_str());
      const double offered = GetNumber(row, "offered");
      Range& range = ranges_[{is_unbounded, bound}];
      range.offered_counts.insert(offered);
      range.bars.resize(run_count);
      range.bars[index] =
          Bar{index, ComputeShare(row),
              fmt::format("{}: {} of {} on time", run.name, GetNumber(row, "on_time"), offered)};
    }
  }

  [[nodiscard]] std::string Render(std::string_view title) const {
    std::vector<BarGroup> groups;
    for (const auto& [limit, range] : ranges_) {
      auto [is_unbounded, bound] = limit;
      size_t unit_index = 0;
      for (; bound >= 1000 && unit_index + 1 < units_.size(); ++unit_index) bound /= 1000;
      const std::set<double>& counts = range.offered_counts;
      groups.push_back(
          {fmt::format("{} {:g} {}", is_unbounded ? ">" : "≤", bound, units_[unit_index]),
           fmt::format("n = {}", *counts.begin()), range.bars});
      if (counts.size() > 1) groups.back().sublabel += fmt::format(" to {}", *counts.rbegin());
    }
    return groups.empty() ? "" : RenderBarChart(title, groups);
  }

 private:
  struct Range {
    std::vector<std::optional<Bar>> bars;
    std::set<double> offered_counts;
  };

  const char* key_;
  std::string min_key_;
  std::string max_key_;
  std::vector<const char*> units_;
  std::map<std::pair<bool, double>, Range> ranges_;
};

// Results of one trace share their offered load, so equal dashed lines are drawn once.
void AddLoadLine(const NamedResult& run, size_t index, const char* key, bool is_offered,
                 std::vector<Line>& lines) {
  Line line{index, is_offered, {}, run.name + (is_offered ? ": offered" : ": on time")};
  for (const Json& row : run.result.value("port_load", Json::array())) {
    line.points.emplace_back(GetNumber(row, "time_s"), GetNumber(row, key));
  }
  const auto is_same = [&](const Line& other) {
    return other.is_dashed && other.points == line.points;
  };
  if (!line.points.empty() && !(is_offered && std::ranges::any_of(lines, is_same))) {
    lines.push_back(std::move(line));
  }
}

std::string FormatValue(const Json& value) {
  if (value.is_string()) return value;
  if (value.is_number_float()) return fmt::format("{:.5g}", value.get<double>());
  return value.is_null() ? "–" : value.dump();
}

// Scalars, and those of nested objects as "latency_ms.p50".
Json CollectScalars(const Json& result) {
  Json scalars = Json::object();
  for (const auto& [key, value] : result.items()) {
    if (value.is_primitive()) scalars[key] = value;
    if (!value.is_object()) continue;
    for (const auto& [inner_key, inner_value] : value.items()) {
      if (inner_value.is_primitive()) scalars[fmt::format("{}.{}", key, inner_key)] = inner_value;
    }
  }
  return scalars;
}

std::string RenderTable(std::span<const NamedResult> runs) {
  std::string html = R"(<h2>All values</h2><div class="table"><table><thead><tr><th></th>)";
  std::vector<Json> columns;
  Json rows = Json::object();  // Only the keys matter: their union, in order of appearance.
  for (const NamedResult& run : runs) {
    html += fmt::format(R"(<th class="c{}">{}</th>)", columns.size(), EscapeHtml(run.name));
    rows.update(columns.emplace_back(CollectScalars(run.result)));
  }
  html += "</tr></thead><tbody>\n";
  for (const auto& row : rows.items()) {
    html += fmt::format("<tr><th>{}</th>", EscapeHtml(row.key()));
    for (const Json& column : columns) {
      html += fmt::format("<td>{}</td>", EscapeHtml(FormatValue(column.value(row.key(), Json()))));
    }
    html += "</tr>\n";
  }
  return html + "</tbody></table></div>\n";
}

}  // namespace

Result<std::string> RenderReport(std::span<const NamedResult> results) {
  if (results.empty() || results.size() > kColorCount) {
    return MakeError(ErrorCode::kInvalidArgument, "a report takes 1 to {} results, got {}",
                     kColorCount, results.size());
  }
  std::string cards;
  RangeChart by_size("by_size", "bytes", {"B", "KB", "MB", "GB", "TB"});
  RangeChart by_deadline("by_deadline", "ms", {"ms", "s"});
  std::vector<Line> ingress_lines;
  std::vector<Line> egress_lines;
  for (size_t index = 0; index < results.size(); ++index) {
    const NamedResult& run = results[index];
    try {
      cards += RenderCard(run, index);
      by_size.AddRun(run, index, results.size());
      by_deadline.AddRun(run, index, results.size());
      AddLoadLine(run, index, "ingress_load", true, ingress_lines);
      AddLoadLine(run, index, "on_time_ingress_load", false, ingress_lines);
      AddLoadLine(run, index, "egress_load", true, egress_lines);
    } catch (const std::exception& error) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is not a result of `sim --json` or `bench --json`: {}", run.name,
                       error.what());
    }
  }
  std::string html = fmt::format("{}{}<div class=\"cards\">{}</div>\n{}{}", kReportSignature,
                                 kPageStart, cards, by_size.Render("On-time share by coflow size"),
                                 by_deadline.Render("On-time share by deadline"));
  if (!ingress_lines.empty()) {
    html += RenderLineChart("Load of the busiest ingress port", ingress_lines) +
            "<p>Dashed: offered. Solid: the part that was on time. Load is a share of the link "
            "rate, derived from the trace and not measured: each coflow's bytes are spread evenly "
            "from its start to its deadline, so even the solid lines can pass 100%. The busiest "
            "port is chosen for each interval.</p>\n" +
            RenderLineChart("Offered load of the busiest egress port", egress_lines);
  }
  return html + RenderTable(results) + "</body></html>\n";
}

}  // namespace coflow
