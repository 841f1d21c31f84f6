#include "core/retention/list_requests.h"

#include "base/error.h"

namespace coflow {
namespace {

// The report of a running coflow is only this daemon's view, and explains its outage.
bool NeedsConfirmation(const ListRequest& request, const ReportList& page) {
  const auto is_unreplicated = [](const CoflowReport& report) {
    return report.spec.recomputable || !IsFinalUpdate(report.spec, report.update);
  };
  return !request.filter.is_running_only && !(request.filter.id && !page.reports.empty() &&
                                              std::ranges::all_of(page.reports, is_unreplicated));
}

}  // namespace

void ListRequests::HandleRequest(RequestHandle handle, uint32_t uid, const ListRequest& request) {
  constexpr int kTimeoutMultiple = 5;
  const Request waiting{handle, uid, request,
                        services_.now + kTimeoutMultiple * services_.options.outcome_timeout,
                        services_.now};
  if (AnswerRequest(waiting)) return;
  requests_.push_back(waiting);
  timer_.SetIfEarlier(waiting.expiry);
}

bool ListRequests::AnswerRequest(const Request& request) {
  std::optional<NodeReply> reply;
  if (!request.request.filter.is_running_only) reply = facts_.GetFencingError();
  std::optional<ReportList> page = reply ? std::nullopt : build_page_(request.request, request.uid);
  if (page && NeedsConfirmation(request.request, *page) &&
      !barrier_.IsConfirmed(request.confirmation_time)) {
    barrier_.WaitUntilConfirmed(request.confirmation_time, [this, request](Result<> confirmed) {
      if (!confirmed) return services_.environment.SendReply(request.handle, confirmed.error());
      requests_.push_back(request);
      timer_.Set(services_.now);
    });
    return true;
  }
  if (page) reply = std::move(*page);
  if (!reply && services_.now >= request.expiry) {
    reply =
        facts_.ExplainError(MakeError(ErrorCode::kUnavailable,
                                      "host {} cannot list its coflows yet", services_.options.host)
                                .value());
  }
  if (reply) services_.environment.SendReply(request.handle, std::move(*reply));
  return reply.has_value();
}

// Once the host has caught up, each request builds a page, so only a few run at a time.
void ListRequests::AnswerRequests() {
  constexpr size_t kMaxRequestCount = 4;
  for (size_t count = 0; !requests_.empty(); ++count, requests_.pop_front()) {
    if (count == kMaxRequestCount) return timer_.Set(services_.now + kSliceInterval);
    if (!AnswerRequest(requests_.front())) return timer_.Set(requests_.front().expiry);
  }
}

}  // namespace coflow
