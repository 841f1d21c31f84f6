#include "client/ended_gather_bytes.h"

#include "ipc/framing.h"

namespace coflow {
namespace {

struct TrackedRequests {
  ~TrackedRequests() { *total_size -= counted_size; }

  std::vector<PayloadRef> payloads;
  std::shared_ptr<std::atomic<uint64_t>> total_size;
  uint64_t counted_size = 0;
};

}  // namespace

void EndedGatherBytes::TrackGather(GatherRequest& gather, ReplyHandler& handler) const {
  std::shared_ptr<TrackedRequests> requests;
  uint64_t size = 0;
  for (PayloadRef& payload : gather.requests) {
    if (payload->GetSize() < ipc::kMinReferencedBytes) continue;  // The writer counts its copy.
    if (!requests) {
      requests = std::make_shared<TrackedRequests>();
      requests->total_size = count_;
    }
    size += payload->GetSize();
    requests->payloads.push_back(payload);
    payload = PayloadRef(requests, payload.get());
  }
  if (!requests) return;
  handler = [inner_handler = std::move(handler), weak_requests = std::weak_ptr(requests),
             size](NodeReply reply) {
    const auto* progress = std::get_if<GatherProgress>(&reply);
    if (progress != nullptr && progress->update && IsTerminal(progress->update->status)) {
      if (const auto unwritten = weak_requests.lock()) {
        *unwritten->total_size += size - std::exchange(unwritten->counted_size, size);
      }
    }
    inner_handler(std::move(reply));
  };
}

}  // namespace coflow
