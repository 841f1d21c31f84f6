#include "grpc_bridge/gather_call.h"

#include <absl/strings/numbers.h>

#include "client/client_impl.h"
#include "grpc_bridge/call_metadata.h"
#include "grpc_bridge/gather_messages.h"

namespace coflow {
namespace {

// Its methods run as callbacks of the client, which never overlap.
class GatherCall : public std::enable_shared_from_this<GatherCall> {
 public:
  GatherCall(Client& client, const GatherOptions& options, std::shared_ptr<ResponseWriter> writer)
      : client_(client),
        service_owner_uid_(options.service_owner_uid),
        deadline_(Clock::now() + options.timeout),
        writer_(std::move(writer)) {}

  void HandleReply(Reply reply) {
    const auto status_id = reply.error ? DecodeStatus(*reply.error).id : std::nullopt;
    if (status_id) return FetchStatus(*status_id, std::move(reply));
    writer_->WriteResult(BuildShardResult(reply));
  }

  void HandleUpdate(const Result<GatherUpdate>& update) {
    if (!update) return writer_->Fail(DecodeStatus(update.error()).status);
    if (!IsTerminal(update->status)) return writer_->WriteUpdate(BuildUpdateMessage(*update));
    last_update_ = BuildUpdateMessage(*update);
    FinishIfIdle();
  }

 private:
  // Writes the result with the whole status, or with the truncated one if the fetch fails.
  void FetchStatus(StatusId status_id, Reply truncated_reply) {
    const auto reply = std::make_shared<Reply>(std::move(truncated_reply));
    ++fetch_count_;
    client_.GatherAsync(
        {.service = GetStatusServiceName(status_id.process_id),
         .request = std::to_string(status_id.index),
         .timeout = deadline_ - Clock::now(),
         .shards = {{reply->host}},
         .service_owner_uid = service_owner_uid_},
        [reply](const Reply& fetched) {
          if (!fetched.error) reply->error->message = fetched.payload.GetText();
        },
        [reply, self = shared_from_this()](const Result<GatherUpdate>& update) {
          if (update && !IsTerminal(update->status)) return;
          self->writer_->WriteResult(BuildShardResult(*reply));
          --self->fetch_count_;
          self->FinishIfIdle();
        });
  }

  void FinishIfIdle() {
    if (last_update_ && fetch_count_ == 0) writer_->Finish(*last_update_);
  }

  Client& client_;
  const std::optional<uint32_t> service_owner_uid_;
  const Time deadline_;
  const std::shared_ptr<ResponseWriter> writer_;
  size_t fetch_count_ = 0;
  std::optional<v1::GatherUpdate> last_update_;
};

// Empty if the call lacks `key`.
std::string GetMetadataValue(const grpc::ServerContext& context, std::string_view key) {
  const auto& metadata = context.client_metadata();
  const auto pair = metadata.find({key.data(), key.size()});
  return pair == metadata.end() ? "" : std::string(pair->second.data(), pair->second.size());
}

std::optional<Request> FindParentCall(const BridgeCallTable& calls,
                                      const grpc::ServerContext& context) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(GetMetadataValue(context, kCallIdKey), &id)) return std::nullopt;
  return calls.FindCall(id);
}

}  // namespace

GatherHandle StartGatherCall(Client& client, const BridgeCallTable& parent_calls,
                             v1::GatherRequest& request, std::shared_ptr<ResponseWriter> writer) {
  Result<GatherOptions> options = BuildGatherOptions(request, writer->GetContext());
  if (!options) {
    writer->Fail(DecodeStatus(options.error()).status);
    return {};
  }
  const std::optional<Request> parent = FindParentCall(parent_calls, writer->GetContext());
  if (parent) options->parent = &*parent;
  const std::string tree_version =
      parent || options->version ? "" : GetMetadataValue(writer->GetContext(), kVersionKey);
  const auto call = std::make_shared<GatherCall>(client, *options, std::move(writer));
  return Client::Impl::Get(client).StartGather(
      *options, SerializeCallback(ReplyCallback([call](Reply reply) {
        call->HandleReply(std::move(reply));
      })),
      SerializeCallback(Callback<GatherUpdate>(
          [call](const Result<GatherUpdate>& update) { call->HandleUpdate(update); })),
      /*needs_notice=*/true, tree_version);
}

}  // namespace coflow
