#pragma once

#include "base/error.h"

// Returns the error of a failed Result from the enclosing function.
#define COFLOW_STORE_TRY(expression)                     \
  do {                                                   \
    if (auto&& try_result = (expression); !try_result) { \
      return tl::unexpected(try_result.error());         \
    }                                                    \
  } while (false)
