// Helpers for code that holds the GIL.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "coflow/types.h"

namespace coflow::python {

namespace py = pybind11;

inline py::str DecodeText(const std::string& text) {
  PyObject* decoded = PyUnicode_DecodeUTF8(text.data(), text.size(), "backslashreplace");
  if (decoded == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::str>(decoded);
}

inline py::object CreateException(const Error& error) {
  return py::module_::import("coflow._errors")
      .attr("create_error")(GetName(error.code), DecodeText(error.message));
}

[[noreturn]] inline void RaiseError(const Error& error) {
  const py::object exception = CreateException(error);
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
  throw py::error_already_set();
}

inline double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

template <typename T>
T GetValueOrRaise(Result<T> result) {
  if (!result) RaiseError(result.error());
  return std::move(*result);
}

// gil_scoped_release would abort the process at shutdown: CPython ends a daemon thread that takes
// the GIL by unwinding its stack, which a destructor does not permit.
template <typename Function>
void RunWithoutGil(Function function) {
  std::exception_ptr exception;
  PyThreadState* thread_state = PyEval_SaveThread();
  try {
    function();
  } catch (...) {
    exception = std::current_exception();
  }
  PyEval_RestoreThread(thread_state);
  if (exception) std::rethrow_exception(exception);
}

}  // namespace coflow::python
