#pragma once

#include "coflow/types.h"
#include "runtime/runtime_options.h"

namespace coflow {

// Runs a node until SIGTERM or SIGINT, then makes its state durable. This is the part of coflowd
// that acts on the whole process, which a library must not do: it takes the signals and
// notifies the service manager. Call it before any other thread exists.
Result<> RunMainLoop(RuntimeOptions options, Duration drain_timeout);

}  // namespace coflow
