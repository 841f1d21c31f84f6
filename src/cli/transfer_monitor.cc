#include "cli/transfer_monitor.h"

#include <fmt/format.h>

#include "base/spec.h"
#include "cli/quantity.h"

namespace coflow {
namespace {

constexpr Duration kAtRiskHoldTime = std::chrono::seconds(1);

}  // namespace

WarningPrinter::WarningPrinter(const CoflowSpec& spec, const Output& output,
                               std::shared_ptr<ProgressDisplay> progress)
    : spec_(spec),
      output_(output),
      progress_(std::move(progress)),
      release_time_(Clock::now() + kAtRiskHoldTime) {}

void WarningPrinter::HandleUpdate(const StatusUpdate& update) {
  is_at_risk_held_ = update.at_risk && !IsTerminal(update.status);
  if (IsFinalUpdate(spec_, update)) return;
  if (update.status == Status::kMissed && !std::exchange(has_reported_miss_, true))
    PrintWarning("missed its deadline and is finishing late");
  if (update.unreachable_host != kUnknownHost) {
    is_at_risk_held_ = false;
    PrintWarning(
        fmt::format("is at risk: the receiver with id {} is unreachable", update.unreachable_host));
  } else if (update.at_risk) {
    ReleaseHeldWarning();
  } else if (update.status == Status::kDemoted) {
    PrintWarning("was demoted: it runs on leftover bandwidth and may miss its deadline");
  }
}

void WarningPrinter::ReleaseHeldWarning() {
  if (Clock::now() < release_time_ || !is_at_risk_held_.exchange(false)) return;
  PrintWarning("is at risk: its status may not be known before the deadline");
}

void WarningPrinter::PrintWarning(std::string_view warning) const {
  progress_->Clear();
  output_.PrintNotice(fmt::format("coflow {} {}", spec_.id, warning));
}

TransferMonitor::TransferMonitor(const Connection& connection, const CoflowSpec& spec,
                                 PortSide side, const Output& output)
    : connection_(connection),
      spec_(spec),
      side_(side),
      progress_(std::make_shared<ProgressDisplay>(output)),
      warnings_(std::make_shared<WarningPrinter>(spec, output, progress_)) {
  if (output.IsJson()) return;
  // A failed watch is not reported here: the transfer's own request fails for the same reason.
  connection.client->Watch(spec, [warnings = warnings_](Result<StatusUpdate> update) {
    if (update) warnings->HandleUpdate(*update);
  });
}

void TransferMonitor::UpdateProgress() {
  if (!progress_->IsEnabled()) return;
  const Result<CoflowReport> report = connection_.FindReport(spec_);
  if (!report) return;
  const bool is_sender = side_ == PortSide::kEgress;
  const uint64_t total_bytes = is_sender ? report->outbound_bytes : report->announced_bytes;
  const uint64_t done_bytes =
      std::min(is_sender ? report->sent_bytes : report->received_bytes, total_bytes);
  const Time now = Clock::now();

  std::string text = fmt::format("{} of {}", FormatSize(done_bytes), FormatSize(total_bytes));
  if (!is_sender) {
    text += fmt::format(", {}/{} flows", report->verified_flow_count, report->inbound_flow_count);
  }
  if (first_sample_bytes_ == 0 || done_bytes < first_sample_bytes_) {
    first_sample_time_ = now;
    first_sample_bytes_ = done_bytes;
  } else if (done_bytes < total_bytes) {
    const double seconds = std::chrono::duration<double>(now - first_sample_time_).count();
    const double rate = static_cast<double>(done_bytes - first_sample_bytes_) / seconds;
    text += fmt::format(", {}/s", FormatSize(static_cast<uint64_t>(rate)));
  } else if (is_sender) {
    text += ", waiting for the coflow";
  }
  if (const auto& deadline = report->update.deadline; deadline && *deadline > now) {
    text += fmt::format(", deadline in {}", FormatDuration(*deadline - now));
  }
  progress_->Update(
      static_cast<double>(done_bytes) / static_cast<double>(std::max<uint64_t>(total_bytes, 1)),
      text);
}

}  // namespace coflow
