#include "borrowed_buffer.h"

#include <pthread.h>

#include <mutex>
#include <utility>
#include <vector>

#include "interpreter.h"

namespace coflow::python {
namespace {

struct ReturnedBuffers {
  std::mutex mutex;
  std::vector<std::unique_ptr<Py_buffer>> buffers;
};

// Never destroyed: an I/O thread can outlive the static destructors.
ReturnedBuffers& GetReturnedBuffers() {
  static ReturnedBuffers* const returned = [] {
    const auto unlock = [] { GetReturnedBuffers().mutex.unlock(); };
    pthread_atfork([] { GetReturnedBuffers().mutex.lock(); }, unlock, unlock);
    return new ReturnedBuffers;
  }();
  return *returned;
}

}  // namespace

BorrowedBuffer BorrowBuffer(pybind11::handle data, std::function<void()> on_return) {
  auto buffer = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(data.ptr(), buffer.get(), PyBUF_C_CONTIGUOUS) != 0) {
    throw pybind11::error_already_set();
  }
  const std::span bytes(static_cast<const std::byte*>(buffer->buf),
                        static_cast<size_t>(buffer->len));
  auto return_buffer = [on_return = std::move(on_return)](Py_buffer* exported) {
    ReturnedBuffers& returned = GetReturnedBuffers();
    {
      const std::lock_guard lock(returned.mutex);
      returned.buffers.emplace_back(exported);
    }
    on_return();
  };
  std::shared_ptr<Py_buffer> owner(buffer.release(), std::move(return_buffer));
  return {bytes, std::move(owner)};
}

void ReleaseReturnedBuffers() {
  ReturnedBuffers& returned = GetReturnedBuffers();
  std::unique_lock lock(returned.mutex);
  const auto buffers = std::exchange(returned.buffers, {});
  lock.unlock();  // PyBuffer_Release can run arbitrary Python code.
  for (const auto& buffer : buffers) CallInterpreter(PyBuffer_Release, buffer.get());
}

}  // namespace coflow::python
