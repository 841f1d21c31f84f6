#pragma once

#include "coflow/client.h"
#include "runtime/runtime_options.h"

namespace coflow {

// Client::StartEmbedded, with the options that only tests and benchmarks need.
Result<std::unique_ptr<Client>> StartEmbeddedClient(RuntimeOptions node_options,
                                                    ClientOptions options = {});

}  // namespace coflow
