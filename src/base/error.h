#pragma once

#include <fmt/format.h>

#include "coflow/types.h"

namespace coflow {

constexpr bool IsValid(ErrorCode code) {
  return code >= ErrorCode::kInvalidArgument && code <= ErrorCode::kInternal;
}

template <typename... Args>
tl::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format,
                                Args&&... args) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace coflow
