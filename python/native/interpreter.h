// Helpers for code that holds the GIL.
#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include "coflow/types.h"

namespace coflow::python {

namespace py = pybind11;

// For a function of the C API that can take the GIL. At shutdown, CPython ends a daemon thread
// there by unwinding its stack, whose destructors would free Python objects without an interpreter.
// So the thread sleeps until the process exits instead.
template <typename Function, typename... Arguments>
auto CallInterpreter(Function function, Arguments... arguments) {
  try {
    return function(arguments...);
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

inline py::object TakeResult(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

inline py::str DecodeText(const std::string& text) {
  return TakeResult(PyUnicode_DecodeUTF8(text.data(), text.size(), "backslashreplace"));
}

inline py::object CreateException(const Error& error) {
  const py::object create_error =
      TakeResult(CallInterpreter(PyImport_ImportModule, "coflow._errors")).attr("create_error");
  const py::tuple arguments = py::make_tuple(GetName(error.code), DecodeText(error.message));
  return TakeResult(CallInterpreter(PyObject_CallObject, create_error.ptr(), arguments.ptr()));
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

// gil_scoped_release would abort the process at shutdown; see CallInterpreter.
template <typename Function>
void RunWithoutGil(Function function) {
  std::exception_ptr exception;
  PyThreadState* thread_state = PyEval_SaveThread();
  try {
    function();
  } catch (...) {
    exception = std::current_exception();
  }
  CallInterpreter(PyEval_RestoreThread, thread_state);
  if (exception) std::rethrow_exception(exception);
}

}  // namespace coflow::python
