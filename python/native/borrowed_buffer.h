// Lends the memory of Python objects to the client.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>

#include "coflow/client.h"

namespace coflow::python {

struct BorrowedBuffer {
  FlowSource source;
  size_t size = 0;
};

// Exports `data` through the buffer protocol, without a copy. When the client no longer needs the
// memory, the export is queued for ReleaseReturnedBuffers and `on_return` runs, on any thread.
BorrowedBuffer BorrowBuffer(pybind11::handle data, std::function<void()> on_return);

// Ends the queued exports. Needs the GIL.
void ReleaseReturnedBuffers();

}  // namespace coflow::python
