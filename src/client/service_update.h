// Client::UpdateServiceAsync: changes a registration, and awaits the calls that it has given up.
#pragma once

#include "client/service_runner.h"

namespace coflow {

// `runners` are the registrations for `service` that `update` selects; there must be exactly one.
void UpdateRegistration(const std::shared_ptr<DaemonConnection>& connection,
                        std::span<const std::shared_ptr<ServiceRunner>> runners,
                        std::string_view service, ServiceUpdate update, Duration drain_timeout,
                        Callback<> on_result);

}  // namespace coflow
