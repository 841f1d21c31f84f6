// What every function of the C API does: check its arguments, and convert errors and exceptions.
#pragma once

#include <initializer_list>
#include <new>

#include "base/error.h"
#include "coflow/client.h"
#include "coflow/coflow.h"

struct coflow_client {  // NOLINT(readability-identifier-naming)
  std::unique_ptr<coflow::Client> client;
};

namespace coflow {

struct RequiredArgument {
  const char* name;
  const void* pointer;
  bool is_required = true;
};
using RequiredArguments = std::initializer_list<RequiredArgument>;

// Stores `message` for coflow_get_error_message, sets errno to its id, and returns `code`.
coflow_error ReportError(ErrorCode code, std::string_view message);

inline Result<> ValidateArguments(RequiredArguments arguments) {
  for (const RequiredArgument& argument : arguments) {
    if (argument.is_required && argument.pointer == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "{} must not be NULL", argument.name);
  }
  return {};
}

// Checks `arguments` for NULL, runs `body`, and converts its error or exception to a code.
template <typename Body>
coflow_error RunCall(RequiredArguments arguments, Body body) {
  try {
    const Result<> result = ValidateArguments(arguments).and_then(body);
    return result ? COFLOW_OK : ReportError(result.error().code, result.error().message);
  } catch (const std::bad_alloc&) {
    return ReportError(ErrorCode::kResourceExhausted, "out of memory");
  } catch (const std::exception& exception) {
    return ReportError(ErrorCode::kInternal, exception.what());
  }
}

// Call it before reading `count` elements, so that a wrong count is an error and not a crash.
inline Result<> ValidateCount(std::string_view name, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} must be at most {}, got {}", name, max_count,
                   count);
}

}  // namespace coflow
