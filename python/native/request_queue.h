// The hand-off of a service's requests to Python. Like operation.h, it never uses the interpreter.
#pragma once

#include <deque>

#include "operation.h"

namespace coflow::python {

// The node's limit on a service's unanswered requests bounds the queue.
class RequestQueue {
 public:
  // Returns the handler that fills `queue`. The client destroys it when the service ends for any
  // reason, which closes the queue.
  static ServiceHandler CreateHandler(const std::shared_ptr<RequestQueue>& queue);

  // The descriptor is readable while the queue has a request or is closed.
  [[nodiscard]] int GetFileDescriptor() const { return notifier_.GetFileDescriptor(); }
  // Skips cancelled requests. It does not block.
  std::optional<Request> TakeRequest();
  bool IsClosed();

 private:
  void AddRequest(Request request);
  std::optional<Request> PopRequest();
  void Close();

  Notifier notifier_;
  std::mutex mutex_;
  std::deque<Request> requests_;
  bool is_closed_ = false;
};

}  // namespace coflow::python
