// Inline SVG charts. Every string argument is plain text, and is escaped.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace coflow {

// The page's style sheet defines the classes c0 to c7.
inline constexpr size_t kColorCount = 8;

std::string EscapeHtml(std::string_view text);

struct Bar {
  size_t color_index = 0;
  double share = 0;  // 0 to 1.
  std::string tooltip;
};

struct BarGroup {
  std::string label;
  std::string sublabel;
  std::vector<std::optional<Bar>> bars;  // The same length in every group.
};

struct Line {
  size_t color_index = 0;
  bool is_dashed = false;
  std::vector<std::pair<double, double>> points;  // Seconds and a share; neither is negative.
  std::string tooltip;
};

std::string RenderBarChart(std::string_view title, const std::vector<BarGroup>& groups);
std::string RenderLineChart(std::string_view title, const std::vector<Line>& lines);

}  // namespace coflow
