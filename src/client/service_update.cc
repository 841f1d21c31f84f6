#include "client/service_update.h"

namespace coflow {
namespace {

constexpr Duration kObsoleteCallPollInterval = std::chrono::milliseconds(1);

struct PendingUpdate {
  // A client that closes drops its timers, and with them an update that awaits calls.
  ~PendingUpdate() {
    if (on_result) on_result(MakeError(ErrorCode::kUnavailable, "the client was destroyed"));
  }

  [[nodiscard]] bool IsObsolete(const ServiceCall& call) const {
    const bool has_lost_shard =
        update.shard_ids &&
        !(call.shard_id && std::ranges::binary_search(*update.shard_ids, *call.shard_id));
    return has_lost_shard ||
           (update.version && *update.version != kAnyVersion && *update.version != call.version);
  }

  std::weak_ptr<DaemonConnection> connection;
  std::shared_ptr<ServiceRunner> runner;
  ServiceUpdate update;
  Callback<> on_result;
};

void AwaitObsoleteCalls(const std::shared_ptr<PendingUpdate>& pending, Time deadline) {
  const auto connection = pending->connection.lock();
  const auto is_obsolete = [&](const ServiceCall& call) { return pending->IsObsolete(call); };
  if (connection && Clock::now() < deadline && pending->runner->HasUnansweredCall(is_obsolete)) {
    return connection->RunAt(Clock::now() + kObsoleteCallPollInterval,
                             [pending, deadline] { AwaitObsoleteCalls(pending, deadline); });
  }
  if (pending->on_result) std::exchange(pending->on_result, nullptr)({});
}

Error MakeSelectionError(size_t count, std::string_view service, const ServiceUpdate& update) {
  const std::string version =
      update.current_version ? fmt::format(" with version {:?}", *update.current_version) : "";
  if (count == 0) {
    return {ErrorCode::kNotFound,
            fmt::format("the client does not serve {:?}{}", service, version)};
  }
  return {ErrorCode::kInvalidArgument,
          fmt::format("the client has {} registrations for {:?}{}; current_version must select one",
                      count, service, version)};
}

}  // namespace

void UpdateRegistration(const std::shared_ptr<DaemonConnection>& connection,
                        std::span<const std::shared_ptr<ServiceRunner>> runners,
                        std::string_view service, ServiceUpdate update, Duration drain_timeout,
                        Callback<> on_result) {
  if (update.shard_ids) std::ranges::sort(*update.shard_ids);
  auto pending = std::make_shared<PendingUpdate>();
  pending->connection = connection;
  pending->update = update;
  pending->on_result = std::move(on_result);
  // The reply follows every call that the node has delivered under the old registration.
  auto handle_reply = [pending, drain_timeout](NodeReply reply) {
    if (auto* error = std::get_if<Error>(&reply)) {
      if (pending->on_result)
        std::exchange(pending->on_result, nullptr)(tl::unexpected(std::move(*error)));
      return;
    }
    if (pending->update.version) pending->runner->SetVersion(*pending->update.version);
    AwaitObsoleteCalls(pending, Clock::now() + drain_timeout);
  };
  if (runners.size() != 1)
    return connection->Reject(handle_reply, MakeSelectionError(runners.size(), service, update));
  pending->runner = runners.front();
  connection->Submit(ServiceUpdateRequest{runners.front()->GetRequestId(), std::move(update)},
                     std::move(handle_reply));
}

}  // namespace coflow
