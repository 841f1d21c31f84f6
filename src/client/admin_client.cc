#include "client/admin_client.h"

#include <nlohmann/json.hpp>

#include "client/blocking_channel.h"

namespace coflow {

struct AdminClient::Impl {
  BlockingChannel channel;
  Duration timeout;
  uint64_t last_request_id = 0;
};

AdminClient::AdminClient(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
AdminClient::AdminClient(AdminClient&& other) noexcept = default;
AdminClient& AdminClient::operator=(AdminClient&& other) noexcept = default;
AdminClient::~AdminClient() = default;

Result<AdminClient> AdminClient::Connect(const std::filesystem::path& socket_path,
                                         Duration timeout) {
  auto channel = BlockingChannel::Connect(ipc::ResolveSocketPath(socket_path), timeout);
  if (!channel) return tl::unexpected(channel.error());
  return AdminClient(std::make_unique<Impl>(Impl{std::move(*channel), timeout}));
}

Result<std::string> AdminClient::Execute(AdminCommand command, std::string arguments_json) {
  BlockingChannel& channel = impl_->channel;
  if (!channel.socket.IsOpen()) {
    return MakeError(ErrorCode::kUnavailable, "an earlier call lost the connection to coflowd");
  }
  ipc::WriteAdminMessage(channel.writer, ipc::FrameType::kAdminRequest,
                         {++impl_->last_request_id, command, std::move(arguments_json)});
  Result<std::string> result;
  const auto exchanged = channel.Exchange(impl_->timeout, [&](ipc::Frame& frame) -> Result<> {
    if (const auto message = ipc::DecodeReply(frame)) {
      if (const auto* error = std::get_if<Error>(&message->reply)) {
        result = tl::unexpected(*error);
        return {};
      }
    }
    return ipc::DecodeAdminMessage(frame, ipc::FrameType::kAdminReply)
        .map([&](ipc::AdminMessage message) { result = std::move(message.json); });
  });
  if (exchanged) return result;
  channel.socket.Close();  // A late answer must not be taken for that of the next call.
  return tl::unexpected(exchanged.error());
}

Result<> CheckDaemonStorage(const std::filesystem::path& socket_path) {
  return AdminClient::Connect(socket_path)
      .and_then([](AdminClient admin) { return admin.Execute(AdminCommand::kGetInfo); })
      .map_error([](Error error) {
        return Error{ErrorCode::kUnavailable, std::move(error.message)};
      })
      .and_then([](const std::string& text) -> Result<> {
        const auto info = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
        const auto write_error = info.find("write_error");
        if (write_error == info.end() || !write_error->is_string()) return {};
        return MakeError(ErrorCode::kResourceExhausted, "coflowd cannot write to its disk: {}",
                         write_error->get<std::string>());
      });
}

}  // namespace coflow
