// Lends the memory of Python objects to the client.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <span>

namespace coflow::python {

struct BorrowedBuffer {
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;
};

// Exports `data` through the buffer protocol, without a copy. When `owner` is destroyed,
// the export is queued for ReleaseReturnedBuffers and `on_return` runs, on any thread.
BorrowedBuffer BorrowBuffer(pybind11::handle data, std::function<void()> on_return);

// Ends the queued exports. Needs the GIL.
void ReleaseReturnedBuffers();

}  // namespace coflow::python
