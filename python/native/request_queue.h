// A service whose calls run on Python's threads. They take each request from the client's own
// queue, so the node sees all of the waiting. Like operation.h, it never uses the interpreter.
#pragma once

#include <atomic>

#include "operation.h"

namespace coflow {
class ServiceRunner;
}

namespace coflow::python {

class RequestQueue {
 public:
  // Registers the service. `on_registered` gets the result.
  RequestQueue(Client& client, std::string service, ServeOptions options, Callback<> on_registered);

  // The descriptor is readable while the queue may have a request, and once it is closed.
  [[nodiscard]] int GetFileDescriptor() const { return signal_->notifier.GetFileDescriptor(); }
  // The requests that can start now. It does not block.
  size_t CountRequests();
  // Skips cancelled requests. It does not block.
  std::optional<Request> TakeRequest();
  // See ServiceRunner::FinishHandler.
  void FinishHandler(const Request& request);
  // Starts a graceful stop, which ends by `deadline`.
  void Retire(Time deadline);
  // Blocks until the stop has ended.
  void WaitUntilDrained(Time deadline);
  [[nodiscard]] bool IsClosed() const;
  [[nodiscard]] std::string GetVersion() const;

 private:
  struct Signal {
    void Raise() {
      if (!is_raised.exchange(true)) notifier.Notify(0);
    }

    Notifier notifier;
    std::atomic<bool> is_raised = false;
  };

  std::shared_ptr<Signal> signal_ = std::make_shared<Signal>();
  std::shared_ptr<ServiceRunner> runner_;
};

}  // namespace coflow::python
