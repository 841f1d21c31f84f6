#include "grpc_bridge/backend_connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace coflow {
namespace {

// No response waits for a window update.
constexpr uint32_t kStreamWindowBytes = 2 * kMaxReplyBytes;
constexpr int32_t kConnectionWindowBytes = 1 << 30;
constexpr uint32_t kMaxHttp2FrameBytes = 1 << 20;
constexpr size_t kSocketBatchBytes = 64 << 10;

std::string_view MakeText(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

nghttp2_nv MakeHeader(std::string_view name, std::string_view value, uint8_t flags = 0) {
  const auto get_data = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));  // nghttp2 copies it.
  };
  return {get_data(name), get_data(value), name.size(), value.size(), flags};
}

BackendResult MakeClosedResult() {
  return {{grpc::UNAVAILABLE, "the connection to the server has ended"}};
}

}  // namespace

// Each gets the connection as its last argument, and ignores the streams of earlier calls.
struct BackendConnection::Callbacks {
  static BackendConnection* FindCall(void* connection, int32_t stream_id) {
    auto* self = static_cast<BackendConnection*>(connection);
    return stream_id != 0 && stream_id == self->stream_id_ ? self : nullptr;
  }

  static int HandleHeader(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                          const uint8_t* name, size_t name_size, const uint8_t* value,
                          size_t value_size, uint8_t /*flags*/, void* connection) {
    if (BackendConnection* self = FindCall(connection, frame->hd.stream_id))
      self->response_.AddHeader(MakeText(name, name_size),
                                self->input_filter_.RestoreValue(MakeText(value, value_size)));
    return 0;
  }

  static int HandleData(nghttp2_session* /*session*/, uint8_t /*flags*/, int32_t stream_id,
                        const uint8_t* data, size_t size, void* connection) {
    BackendConnection* self = FindCall(connection, stream_id);
    if (self != nullptr && !self->response_.AppendData(MakeText(data, size)))
      self->EndCall(self->response_.TakeResult());
    return 0;
  }

  static int HandleFrame(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                         void* connection) {
    const nghttp2_frame_hd& header = frame->hd;
    if (header.type == NGHTTP2_SETTINGS)
      static_cast<BackendConnection*>(connection)->has_settings_ = true;
    BackendConnection* self = FindCall(connection, header.stream_id);
    if (self != nullptr && (header.type == NGHTTP2_HEADERS || header.type == NGHTTP2_DATA) &&
        (header.flags & NGHTTP2_FLAG_END_STREAM) != 0)
      self->EndCall(self->response_.TakeResult(), /*has_response_ended=*/true);
    return 0;
  }

  // nghttp2 sends a GOAWAY frame when it has found an error in the server's frames.
  static int HandleSentFrame(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                             void* connection) {
    if (frame->hd.type != NGHTTP2_GOAWAY) return 0;
    static_cast<BackendConnection*>(connection)
        ->Fail({{grpc::INTERNAL, fmt::format("the server's frames caused {}",
                                             nghttp2_http2_strerror(frame->goaway.error_code))}});
    return 0;
  }

  static int HandleStreamClose(nghttp2_session* /*session*/, int32_t stream_id, uint32_t error_code,
                               void* connection) {
    if (BackendConnection* self = FindCall(connection, stream_id)) {
      self->stream_id_ = 0;
      self->result_ = ConvertStreamError(error_code);
    }
    return 0;
  }

  static ssize_t ReadRequestData(nghttp2_session* /*session*/, int32_t stream_id, uint8_t* output,
                                 size_t max_size, uint32_t* flags, nghttp2_data_source* /*source*/,
                                 void* connection) {
    BackendConnection* self = FindCall(connection, stream_id);
    if (self == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const size_t size =
        self->request_data_.copy(reinterpret_cast<char*>(output), max_size, self->request_offset_);
    self->request_offset_ += size;
    if (self->request_offset_ == self->request_data_.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }
};

BackendConnection::BackendConnection(ipc::Descriptor socket, std::string authority)
    : socket_(std::move(socket)), authority_(std::move(authority)) {
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_option* options = nullptr;
  if (nghttp2_session_callbacks_new(&callbacks) != 0 || nghttp2_option_new(&options) != 0)
    throw std::bad_alloc();
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::HandleHeader);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::HandleData);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, Callbacks::HandleFrame);
  nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, Callbacks::HandleSentFrame);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::HandleStreamClose);
  // HTTP's rules would refuse a status message that starts or ends with a space.
  nghttp2_option_set_no_http_messaging(options, 1);
  const int code = nghttp2_session_client_new2(&session_, callbacks, this, options);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);
  if (code != 0) throw std::bad_alloc();
  const auto settings = std::to_array<nghttp2_settings_entry>(
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
       {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindowBytes},
       {NGHTTP2_SETTINGS_MAX_FRAME_SIZE, kMaxHttp2FrameBytes}});
  nghttp2_submit_settings(session_, 0, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, 0, 0, kConnectionWindowBytes);
  WriteOutput();
}

Result<std::unique_ptr<BackendConnection>> BackendConnection::Open(ipc::Descriptor socket,
                                                                   std::string authority,
                                                                   Time deadline) {
  auto connection = std::make_unique<BackendConnection>(std::move(socket), std::move(authority));
  while (!connection->has_settings_ && connection->AcceptsCalls() &&
         ipc::WaitForSocket(connection->GetSocket(), POLLIN, deadline))
    connection->HandleSocketEvents();
  if (connection->has_settings_ && connection->AcceptsCalls()) return connection;
  return MakeError(ErrorCode::kUnavailable, "the server has not completed the HTTP/2 handshake");
}

void BackendConnection::StartCall(const BackendRequest& request) {
  const std::string timeout = EncodeTimeout(request.deadline - Clock::now());
  std::vector headers{MakeHeader(":method", "POST"),
                      MakeHeader(":scheme", "http"),
                      MakeHeader(":path", request.method),
                      MakeHeader(":authority", authority_),
                      MakeHeader("te", "trailers"),
                      MakeHeader("content-type", "application/grpc"),
                      MakeHeader("user-agent", "coflow-grpc"),
                      MakeHeader("grpc-accept-encoding", "identity,deflate,gzip"),
                      MakeHeader("grpc-timeout", timeout, NGHTTP2_NV_FLAG_NO_INDEX)};
  for (const auto& [key, value] : request.metadata) headers.push_back(MakeHeader(key, value));
  request_data_ =
      EncodeMessagePrefix(request.message.GetText().size()).append(request.message.GetText());
  request_offset_ = 0;
  response_ = {};
  const nghttp2_data_provider provider{.read_callback = Callbacks::ReadRequestData};
  stream_id_ =
      nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &provider, nullptr);
  if (stream_id_ < 0) return Fail({{grpc::INTERNAL, nghttp2_strerror(stream_id_)}});
  if (WriteOutput()) return;
  BackendResult result = MakeClosedResult();
  result.is_unprocessed = true;
  Fail(std::move(result));
}

void BackendConnection::CancelCall(const grpc::Status& status) {
  EndCall({status});
  WriteOutput();
}

void BackendConnection::EndCall(BackendResult result, bool has_response_ended) {
  if (stream_id_ == 0) return;
  if (nghttp2_session_get_stream_local_close(session_, stream_id_) != 1 || !has_response_ended)
    nghttp2_submit_rst_stream(session_, 0, stream_id_, NGHTTP2_CANCEL);
  stream_id_ = 0;
  request_data_ = std::string();
  result_ = std::move(result);
}

void BackendConnection::Fail(BackendResult result) {
  has_failed_ = true;
  if (std::exchange(stream_id_, 0) != 0) result_ = std::move(result);
}

void BackendConnection::HandleSocketEvents() {
  std::array<uint8_t, kSocketBatchBytes> input;
  const ssize_t size = recv(socket_.Get(), input.data(), input.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return Fail(MakeClosedResult());
  std::string frames;
  if (!input_filter_.FilterBytes(MakeText(input.data(), std::max<ssize_t>(size, 0)), frames))
    return Fail({{grpc::RESOURCE_EXHAUSTED, "the server's headers exceed 16 MiB"}});
  const ssize_t code = nghttp2_session_mem_recv(
      session_, reinterpret_cast<const uint8_t*>(frames.data()), frames.size());
  input_filter_.ClearValues();
  if (code < 0) return Fail({{grpc::INTERNAL, nghttp2_strerror(static_cast<int>(code))}});
  WriteOutput();
}

bool BackendConnection::WriteOutput() {
  for (bool has_written = false; !has_failed_ && !has_write_failed_; has_written = true) {
    for (const uint8_t* data = nullptr; output_.size() < kSocketBatchBytes;) {
      const ssize_t size = nghttp2_session_mem_send(session_, &data);
      if (size < 0) Fail({{grpc::INTERNAL, nghttp2_strerror(static_cast<int>(size))}});
      if (size <= 0) break;
      output_ += MakeText(data, size);
    }
    if (output_.empty()) break;
    const ssize_t size = send(socket_.Get(), output_.data(), output_.size(), MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN) break;
    if (size < 0) {
      has_write_failed_ = true;
      output_.clear();
      return has_written;
    }
    output_.erase(0, size);
  }
  return true;
}

}  // namespace coflow
