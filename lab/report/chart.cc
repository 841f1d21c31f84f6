#include "report/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace coflow {
namespace {

// The plot area, within a view box of 960 by 270.
constexpr double kLeft = 56;
constexpr double kTop = 20;
constexpr double kWidth = 880;
constexpr double kHeight = 205;
constexpr double kBottom = kTop + kHeight;
constexpr double kMinLabelledBarWidth = 26;

// The least of 1, 2 and 5 times a power of ten that divides `range` into at most `count` steps.
double ChooseTickStep(double range, int count) {
  const double least_step = range / count;
  const double power = std::pow(10.0, std::floor(std::log10(least_step)));
  for (const double factor : {1.0, 2.0, 5.0}) {
    if (factor * power >= least_step) return factor * power;
  }
  return 10 * power;
}

std::string RenderText(double x, double y, std::string_view style, std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" class="{}">{}</text>)", x, y, style,
                     EscapeHtml(text));
}

std::string RenderRule(double y, std::string_view style) {
  return fmt::format(R"(<path d="M{} {:.1f}h{}" class="{}"/>)", kLeft, y, kWidth, style);
}

// Opens the chart, with a vertical axis of `step_count` steps in percent.
std::string RenderFrame(std::string_view title, double step, int step_count) {
  std::string svg = fmt::format(
      R"(<h2>{0}</h2><svg viewBox="0 0 960 270" role="img" aria-label="{0}">)", EscapeHtml(title));
  for (int index = 0; index <= step_count; ++index) {
    const double y = kBottom - kHeight * index / step_count;
    svg += RenderRule(y, "grid") +
           RenderText(kLeft - 8, y + 4, "end", fmt::format("{:g}%", 100 * step * index));
  }
  return svg;
}

}  // namespace

std::string EscapeHtml(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string RenderBarChart(std::string_view title, const std::vector<BarGroup>& groups) {
  std::string svg = RenderFrame(title, 0.25, 4);
  const double group_width = kWidth / static_cast<double>(std::max<size_t>(groups.size(), 1));
  double center = kLeft + group_width / 2;
  for (const BarGroup& group : groups) {
    const auto bar_count = static_cast<double>(group.bars.size());
    const double width = std::min(0.8 * group_width / bar_count, 64.0);
    double x = center - width * bar_count / 2;
    for (const std::optional<Bar>& bar : group.bars) {
      if (bar) {
        // A share of 0 stays visible, unlike an absent bar.
        const double height = std::max(kHeight * bar->share, 1.0);
        svg += fmt::format(
            R"(<rect x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}" class="c{}"><title>{}</title></rect>)",
            x, kBottom - height, width * 0.94, height, bar->color_index, EscapeHtml(bar->tooltip));
        if (width >= kMinLabelledBarWidth) {
          // Rounded down, so that 100 means no miss.
          svg += RenderText(x + width * 0.47, kBottom - height - 4, "small",
                            fmt::format("{:g}", std::floor(1000 * bar->share + 1e-9) / 10));
        }
      }
      x += width;
    }
    svg += RenderText(center, kBottom + 18, "middle", group.label) +
           RenderText(center, kBottom + 34, "small", group.sublabel);
    center += group_width;
  }
  return svg + "</svg>\n";
}

std::string RenderLineChart(std::string_view title, const std::vector<Line>& lines) {
  double max_value = 0.001;
  double end_s = 0.01;
  for (const Line& line : lines) {
    for (const auto& [time_s, value] : line.points) {
      max_value = std::max(max_value, value);
      end_s = std::max(end_s, time_s);
    }
  }
  const double step = ChooseTickStep(max_value, 5);
  const int step_count = static_cast<int>(std::ceil(max_value / step));
  const auto get_y = [&](double value) { return kBottom - kHeight * value / (step * step_count); };
  std::string svg = RenderFrame(title, step, step_count);
  if (step * step_count >= 1) svg += RenderRule(get_y(1), "capacity");

  const double time_step_s = ChooseTickStep(end_s, 10);
  for (int index = 0; index * time_step_s <= end_s; ++index) {
    svg += RenderText(kLeft + kWidth * index * time_step_s / end_s, kBottom + 18, "middle",
                      fmt::format("{:g} s", index * time_step_s));
  }
  for (const Line& line : lines) {
    svg += fmt::format(R"(<polyline class="c{}{}" points=")", line.color_index,
                       line.is_dashed ? " dashed" : "");
    for (const auto& [time_s, value] : line.points) {
      svg += fmt::format("{:.1f},{:.1f} ", kLeft + kWidth * time_s / end_s, get_y(value));
    }
    svg += fmt::format(R"("><title>{}</title></polyline>)", EscapeHtml(line.tooltip));
  }
  return svg + "</svg>\n";
}

}  // namespace coflow
