// Answers the clients' ListRequests. Until this host has caught up, its tables can lack coflows, or
// have released ones from an old disk, so a request waits for that. So can the tables of a daemon
// that another has replaced, so it then waits for the ReadBarrier.
#pragma once

#include <deque>

#include "core/replication/read_barrier.h"

namespace coflow {

class ListRequests {
 public:
  // Returns nothing while the page depends on the catch-up.
  using PageCallback = std::function<std::optional<ReportList>(const ListRequest&, uint32_t uid)>;

  ListRequests(NodeServices& services, FactLog& facts, PageCallback build_page)
      : services_(services),
        facts_(facts),
        barrier_(services, facts),
        build_page_(std::move(build_page)),
        timer_(services.timers, [this] { AnswerRequests(); }) {}

  void HandleRequest(RequestHandle handle, uint32_t uid, const ListRequest& request);
  void HandleRecovery() { timer_.Set(services_.now); }

 private:
  struct Request {
    RequestHandle handle;
    uint32_t uid = 0;
    ListRequest request;
    Time expiry;
    Time confirmation_time;  // See ReadBarrier::IsConfirmed.
  };

  // Returns false if the request goes on waiting for the catch-up.
  bool AnswerRequest(const Request& request);
  void AnswerRequests();

  NodeServices& services_;
  const FactLog& facts_;
  ReadBarrier barrier_;
  PageCallback build_page_;
  std::deque<Request> requests_;
  Timer timer_;
};

}  // namespace coflow
