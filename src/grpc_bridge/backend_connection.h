// An HTTP/2 connection to a gRPC server, which runs one call at a time. So headers or trailers that
// exceed a limit, and fail their connection, fail no other call.
//
// It uses nghttp2, because gRPC's own client takes several times its CPU time; see
// journal/grpc-bridge.md.
#pragma once

#include <nghttp2/nghttp2.h>

#include "grpc_bridge/backend_call.h"
#include "grpc_bridge/backend_target.h"
#include "grpc_bridge/large_value_filter.h"

namespace coflow {

// One thread at a time may use it. Only Open blocks.
class BackendConnection {
 public:
  // Returns once the server has sent its settings.
  static Result<std::unique_ptr<BackendConnection>> Open(ipc::Descriptor socket,
                                                         std::string authority, Time deadline);
  BackendConnection(ipc::Descriptor socket, std::string authority);
  BackendConnection(const BackendConnection&) = delete;
  BackendConnection& operator=(const BackendConnection&) = delete;
  ~BackendConnection() { nghttp2_session_del(session_); }

  // Requires AcceptsCalls, and that the result of the previous call has been taken.
  void StartCall(const BackendRequest& request);
  // The running call ends with `status`.
  void CancelCall(const grpc::Status& status);
  // Call it when the socket is readable, or writable while HasOutput holds.
  void HandleSocketEvents();
  // Present once for each call, at its end.
  std::optional<BackendResult> TakeResult() { return std::exchange(result_, std::nullopt); }

  // False after a failure or a GOAWAY frame.
  [[nodiscard]] bool AcceptsCalls() const {
    return !has_failed_ && !has_write_failed_ &&
           nghttp2_session_check_request_allowed(session_) != 0;
  }
  [[nodiscard]] bool HasOutput() const { return !output_.empty(); }
  [[nodiscard]] int GetSocket() const { return socket_.Get(); }

 private:
  struct Callbacks;

  // Returns false if the socket has failed before it took any byte.
  bool WriteOutput();
  // Resets the stream if it is still open in either direction.
  void EndCall(BackendResult result, bool has_response_ended = false);
  void Fail(BackendResult result);

  const ipc::Descriptor socket_;
  const std::string authority_;
  nghttp2_session* session_ = nullptr;
  LargeValueFilter input_filter_;
  std::string output_;
  bool has_settings_ = false;
  bool has_failed_ = false;
  bool has_write_failed_ = false;  // The socket can still hold the running call's response.

  int32_t stream_id_ = 0;  // Of the running call; 0 without one.
  std::string request_data_;
  size_t request_offset_ = 0;
  BackendResponse response_;
  std::optional<BackendResult> result_;
};

}  // namespace coflow
