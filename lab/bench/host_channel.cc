#include "bench/host_channel.h"

#include <poll.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/codec.h"
#include "base/spec.h"
#include "ipc/descriptor.h"

namespace coflow {

template <typename Codec>
void Serialize(Codec& codec, Event& event) {
  codec(event.time, event.kind, event.host, event.coflow, event.value, event.status, event.error,
        event.flags, event.detail);
}

template <typename Codec>
void Serialize(Codec& codec, ReplayStart& start) {
  codec(start.origin, start.restart_time, start.first_open_time, start.earlier_events,
        start.earlier_specs);
}

template <typename Codec>
void Serialize(Codec& codec, HostMessage& message) {
  codec(message.ready_host, message.events, message.idle_spec_count, message.start, message.spec,
        message.spec_start);
}

namespace {

void AppendHostMessage(const HostMessage& message, std::vector<std::byte>& output) {
  const std::vector<std::byte> body = Encode(message);
  uint64_t size = body.size();
  Encoder encoder(output);
  encoder(Fixed64{size});
  encoder.PutRaw(body);
}

}  // namespace

void HostChannel::StartReceiving(std::function<void(HostMessage)> on_message,
                                 std::function<void()> on_close) {
  on_message_ = std::move(on_message);
  on_close_ = std::move(on_close);
  ReadSize();
}

void HostChannel::ReadSize() {
  asio::async_read(socket_, asio::buffer(&input_size_, sizeof input_size_),
                   [self = shared_from_this()](std::error_code error, size_t /*size*/) {
                     error ? self->on_close_() : self->ReadBody();
                   });
}

void HostChannel::ReadBody() {
  input_.resize(input_size_);
  asio::async_read(socket_, asio::buffer(input_),
                   [self = shared_from_this()](std::error_code error, size_t /*size*/) {
                     HostMessage message;
                     Decoder decoder(self->input_);
                     if (!error) decoder(message);
                     if (error || !decoder.IsValid()) return self->on_close_();
                     self->on_message_(std::move(message));
                     self->ReadSize();
                   });
}

void HostChannel::Send(const HostMessage& message) {
  AppendHostMessage(message, queued_output_);
  if (current_output_.empty()) WriteQueuedBytes();
}

// The socket object is not thread-safe, so this uses only its descriptor.
void HostChannel::SendBlocking(const HostMessage& message) {
  std::vector<std::byte> output;
  AppendHostMessage(message, output);
  const int descriptor = socket_.native_handle();
  for (Bytes rest = output; !rest.empty();) {
    const ssize_t size = send(descriptor, rest.data(), rest.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size >= 0) {
      rest = rest.subspan(size);
    } else if (errno != EAGAIN ||
               !ipc::WaitForSocket(descriptor, POLLOUT, Clock::now() + kMaxTimeout)) {
      return;
    }
  }
}

// A failed write needs no handling, because the read fails too.
void HostChannel::WriteQueuedBytes() {
  current_output_ = std::exchange(queued_output_, {});
  if (current_output_.empty()) return;
  asio::async_write(socket_, asio::buffer(current_output_),
                    [self = shared_from_this()](std::error_code /*error*/, size_t /*size*/) {
                      self->WriteQueuedBytes();
                    });
}

}  // namespace coflow
