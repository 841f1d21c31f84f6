#include "core/retention/list_requests.h"

#include "base/error.h"

namespace coflow {

void ListRequests::HandleRequest(RequestHandle handle, uint32_t uid, const ListRequest& request) {
  constexpr int kTimeoutMultiple = 5;
  const Request waiting{handle, uid, request,
                        services_.now + kTimeoutMultiple * services_.options.outcome_timeout};
  if (AnswerRequest(waiting)) return;
  requests_.push_back(waiting);
  timer_.SetIfEarlier(waiting.expiry);
}

bool ListRequests::AnswerRequest(const Request& request) {
  std::optional<NodeReply> reply;
  if (!request.request.filter.is_running_only) reply = facts_.GetFencingError();
  if (!reply) reply = build_page_(request.request, request.uid);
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
