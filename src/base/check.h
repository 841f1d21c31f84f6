// Assertions of invariants, active in every build. A node that has broken one could acknowledge or
// deliver wrong bytes, whereas a crash is within the fault model. Never assert on the contents of a
// frame, a request or a log record: bad input is an operating error.
#pragma once

#define COFLOW_CHECK(condition) \
  ((condition) ? void() : ::coflow::FailCheck(#condition, __FILE__, __LINE__))

namespace coflow {

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);
[[noreturn]] void FailTransition(int from, int to, const char* file, int line);

// Sets `state` to `next`. The enum's header defines `bool IsValidTransition(State from, State to)`.
template <typename State>
void SetState(State& state, State next, const char* file = __builtin_FILE(),
              int line = __builtin_LINE()) {
  if (!IsValidTransition(state, next)) {
    FailTransition(static_cast<int>(state), static_cast<int>(next), file, line);
  }
  state = next;
}

}  // namespace coflow
