#include "request_queue.h"

#include <utility>

namespace coflow::python {

ServiceHandler RequestQueue::CreateHandler(const std::shared_ptr<RequestQueue>& queue) {
  const std::shared_ptr<RequestQueue> producer(queue.get(),
                                               [queue](RequestQueue* /*same*/) { queue->Close(); });
  return [producer](Request request) { producer->AddRequest(std::move(request)); };
}

void RequestQueue::AddRequest(Request request) {
  {
    const std::lock_guard lock(mutex_);
    requests_.push_back(std::move(request));
    if (requests_.size() > 1) return;
  }
  notifier_.Notify(0);
}

std::optional<Request> RequestQueue::PopRequest() {
  const std::lock_guard lock(mutex_);
  std::optional<Request> request;
  if (!requests_.empty()) {
    request = std::move(requests_.front());
    requests_.pop_front();
  }
  if (requests_.empty() && !is_closed_) notifier_.TakeTokens();
  return request;
}

std::optional<Request> RequestQueue::TakeRequest() {
  std::optional<Request> request = PopRequest();
  while (request && request->IsCancelled()) request = PopRequest();
  return request;
}

bool RequestQueue::IsClosed() {
  const std::lock_guard lock(mutex_);
  return is_closed_;
}

void RequestQueue::Close() {
  std::deque<Request> requests;  // Destroyed without the mutex, because that answers them.
  const std::lock_guard lock(mutex_);
  requests.swap(requests_);
  is_closed_ = true;
  notifier_.Notify(0);
}

}  // namespace coflow::python
