#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace coflow {

void FailCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant failed: {}\n", file, line, condition);
  std::abort();
}

void FailTransition(int from, int to, const char* file, int line) {
  FailCheck(fmt::format("IsValidTransition({}, {})", from, to).c_str(), file, line);
}

}  // namespace coflow
