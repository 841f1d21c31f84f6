// Reads a payload without blocking the event loop. Bytes that are in memory or in the page cache
// are returned at once. Bytes on a disk are loaded in chunks by the driver
// (Environment::StartPayloadRead), ahead of a sequential reader. See journal/reads-off-the-loop.md.
#pragma once

#include <functional>
#include <optional>

#include "core/services.h"

namespace coflow {

// One reader serves one pass over a payload, such as the transmission of a flow. It holds at most
// four chunks, and frees them when it has been idle for a while. `services` must outlive it.
class PayloadReader {
 public:
  // `on_ready` runs from a timer, within Node::Poll, when a TryRead that returned nothing is worth
  // repeating. It may destroy the reader, and never runs after the reader is destroyed.
  PayloadReader(NodeServices& services, PayloadRef payload, std::function<void()> on_ready);
  PayloadReader(const PayloadReader&) = delete;
  PayloadReader& operator=(const PayloadReader&) = delete;
  ~PayloadReader();

  // Returns `size` bytes from `offset`, which are valid until the next call or timer; or the error
  // of the source; or nothing if the bytes are still being loaded.
  std::optional<Result<Bytes>> TryRead(uint64_t offset, size_t size);

  [[nodiscard]] const PayloadRef& GetPayload() const { return payload_; }

 private:
  class ChunkCache;

  NodeServices& services_;
  PayloadRef payload_;
  std::function<void()> on_ready_;
  std::unique_ptr<ChunkCache> cache_;  // Null until bytes that are not resident are requested.
};

}  // namespace coflow
