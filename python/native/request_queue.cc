#include "request_queue.h"

#include "client/client_impl.h"

namespace coflow::python {

RequestQueue::RequestQueue(Client& client, std::string service, ServeOptions options,
                           Callback<> on_registered)
    : runner_(Client::Impl::Get(client).StartService(
          {std::move(service), std::move(options)},
          {.on_ready = [signal = signal_] { signal->Raise(); }}, std::move(on_registered))) {}

size_t RequestQueue::CountRequests() {
  if (const size_t count = runner_->CountStartableCalls(); count > 0) return count;
  signal_->notifier.TakeTokens();
  signal_->is_raised = false;
  // A request or the stop may have come while the signal was still raised.
  const size_t count = runner_->CountStartableCalls();
  if (count > 0 || IsClosed()) signal_->Raise();
  return count;
}

std::optional<Request> RequestQueue::TakeRequest() {
  do {
    if (auto request = runner_->TakeRequest()) return request;
  } while (CountRequests() > 0);
  return std::nullopt;
}

void RequestQueue::FinishHandler(const Request& request) {
  runner_->FinishHandler(ServiceRunner::GetCallId(request));
}

void RequestQueue::Retire(Time deadline) { runner_->Retire(deadline); }

void RequestQueue::WaitUntilDrained(Time deadline) { runner_->WaitUntilDrained(deadline); }

std::string RequestQueue::GetVersion() const { return runner_->GetVersion(); }

bool RequestQueue::IsClosed() const { return runner_->IsStopped(); }

}  // namespace coflow::python
