// The fan-in over one TCP connection for each sender, as a hand-written program would do it: epoll,
// TLS 1.3, and one send for all that an iteration has for a connection. It has no deadlines,
// reconnection or replicas. Requests and replies have fixed sizes, and replies keep their order.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include "fan_in.h"

namespace coflow {
namespace {

SSL_CTX* CreateTlsContext(const FanInOptions& options) {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (SSL_CTX_use_certificate_chain_file(context, options.certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, options.key.c_str(), SSL_FILETYPE_PEM) != 1) {
    ExitWithError(fmt::format("cannot load --certificate '{}' and --key '{}'",
                              options.certificate.string(), options.key.string()));
  }
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 64 << 10);
  return context;
}

// Returns a BIO that appends to `output`, so that several records share one send.
BIO* CreateAppendBio(std::string& output) {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "append");
  BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
    static_cast<std::string*>(BIO_get_data(bio))->append(bytes, size);
    return size;
  });
  BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, auto number, void* /*pointer*/) {
    return decltype(number){command == BIO_CTRL_FLUSH};
  });
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, &output);
  BIO_set_init(bio, 1);
  return bio;
}

// It lives until the process exits.
class TlsConnection {
 public:
  // `token` is the data of its events in `epoll`.
  TlsConnection(int socket, SSL_CTX* context, int (*handshake)(SSL*), int epoll, uint64_t token)
      : socket_(socket), epoll_(epoll), token_(token), session_(SSL_new(context)) {
    SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    SSL_set_fd(session_, socket);
    if (handshake(session_) != 1) ExitWithError("the TLS handshake failed");
    SSL_set0_wbio(session_, CreateAppendBio(output_));
    CheckSyscall(fcntl(socket, F_SETFL, O_NONBLOCK), "fcntl");
    Watch(EPOLL_CTL_ADD);
  }

  void AppendMessage(std::string_view message) { plaintext_.append(message); }

  void FlushOutput() {
    if (!plaintext_.empty())
      SSL_write(session_, plaintext_.data(), static_cast<int>(plaintext_.size()));
    plaintext_.clear();
    if (!output_.empty()) {
      const ssize_t size =
          send(socket_, &output_[sent_size_], output_.size() - sent_size_, MSG_NOSIGNAL);
      if (size < 0 && errno != EAGAIN) ExitWithErrno("send");
      sent_size_ += std::max<ssize_t>(size, 0);
      if (sent_size_ == output_.size()) output_.resize(sent_size_ = 0);
    }
    if (std::exchange(is_blocked_, !output_.empty()) != !output_.empty()) Watch(EPOLL_CTL_MOD);
  }

  template <typename Handler>
  void ReadMessages(size_t message_size, Handler handle_message) {
    thread_local std::string buffer(message_size + (64 << 10), 0);
    do {
      const size_t old_size = partial_message_.copy(buffer.data(), partial_message_.size());
      const int read_size =
          SSL_read(session_, &buffer[old_size], static_cast<int>(buffer.size() - old_size));
      if (read_size <= 0) {
        // The other process has ended, so no further round completes.
        if (SSL_get_error(session_, read_size) != SSL_ERROR_WANT_READ) Watch(EPOLL_CTL_DEL);
        return;
      }
      std::string_view input(buffer.data(), old_size + read_size);
      for (; input.size() >= message_size; input.remove_prefix(message_size))
        handle_message(input.substr(0, message_size));
      partial_message_ = input;
    } while (SSL_has_pending(session_) != 0);
  }

 private:
  void Watch(int operation) const {
    epoll_event event{.events = is_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN,
                      .data = {.u64 = token_}};
    CheckSyscall(epoll_ctl(epoll_, operation, socket_, &event), "epoll_ctl");
  }

  int socket_;
  int epoll_;
  uint64_t token_;
  SSL* session_;
  std::string plaintext_;
  std::string output_;
  std::string partial_message_;
  size_t sent_size_ = 0;  // Of `output_`.
  bool is_blocked_ = false;
};

class TlsFanIn final : public FanInTransport {
 public:
  explicit TlsFanIn(FanIn& fan_in)
      : fan_in_(fan_in), options_(fan_in.GetOptions()), flow_counts_(fan_in.GetRoundCount()) {}

  void RunSender(uint32_t sender, const std::function<void()>& on_listening) override {
    const int listener = CheckSyscall(socket(AF_INET, SOCK_STREAM, 0), "socket");
    SetSocketOption(listener, SOL_SOCKET, SO_REUSEADDR, 1);
    BindSocket(listener, fan_in_.GetSenderAddress(sender));
    CheckSyscall(listen(listener, 1), "listen");
    SSL_CTX* context = CreateTlsContext(options_);
    on_listening();
    const int epoll = CheckSyscall(epoll_create1(0), "epoll_create1");
    TlsConnection connection(CheckSyscall(accept(listener, nullptr, nullptr), "accept"), context,
                             SSL_accept, epoll, 0);
    for (epoll_event event{};;) {
      if (epoll_wait(epoll, &event, 1, -1) != 1) continue;
      connection.ReadMessages(options_.request_bytes, [&](std::string_view request) {
        uint32_t round = 0;
        std::memcpy(&round, request.data(), sizeof round);
        connection.AppendMessage(fan_in_.GetPayload(round, sender));
      });
      connection.FlushOutput();
    }
  }

  void StartAggregator() override {
    SSL_CTX* context = CreateTlsContext(options_);
    loops_ = std::vector<Loop>(options_.thread_count);
    for (uint32_t sender = 0; sender < options_.sender_count; ++sender) {
      const int descriptor = CheckSyscall(socket(AF_INET, SOCK_STREAM, 0), "socket");
      const sockaddr_in address = fan_in_.GetSenderAddress(sender);
      CheckSyscall(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
                   "connect");
      Loop& loop = loops_[sender % loops_.size()];
      loop.senders.push_back(
          {sender, std::make_unique<TlsConnection>(descriptor, context, SSL_connect, loop.epoll,
                                                   loop.senders.size())});
    }
    for (Loop& loop : loops_) std::thread([this, &loop] { RunLoop(loop); }).detach();
  }

  void StartRound(uint32_t round, Duration timeout) override {
    for (Loop& loop : loops_) {
      std::unique_lock lock(loop.mutex);
      loop.new_rounds.emplace_back(round, Clock::now() + timeout);
      if (loop.new_rounds.size() > 1) continue;
      lock.unlock();
      eventfd_write(loop.wake_event, 1);
    }
  }

 private:
  static constexpr uint64_t kWakeToken = UINT64_MAX;

  struct Sender {
    uint32_t index = 0;
    std::unique_ptr<TlsConnection> connection;
    std::deque<uint32_t> pending_rounds;
  };
  // One thread of the aggregator, with its share of the senders.
  struct Loop {
    int epoll = CheckSyscall(epoll_create1(0), "epoll_create1");
    int wake_event = CheckSyscall(eventfd(0, EFD_NONBLOCK), "eventfd");
    std::deque<Sender> senders;
    std::mutex mutex;
    std::vector<std::pair<uint32_t, Time>> new_rounds;  // With their deadlines.
  };

  void SendRequests(Loop& loop) const {
    std::unique_lock lock(loop.mutex);
    const auto rounds = std::exchange(loop.new_rounds, {});
    lock.unlock();
    std::string request(options_.request_bytes, 0);
    for (const auto& [round, deadline] : rounds) {
      if (deadline < Clock::now()) continue;
      std::memcpy(request.data(), &round, sizeof round);
      for (Sender& sender : loop.senders) {
        sender.connection->AppendMessage(request);
        sender.pending_rounds.push_back(round);
      }
    }
    for (const Sender& sender : loop.senders) sender.connection->FlushOutput();
  }

  void HandleEvents(Sender& sender, uint32_t events) {
    if ((events & EPOLLOUT) != 0) sender.connection->FlushOutput();
    if (events == EPOLLOUT) return;
    sender.connection->ReadMessages(options_.flow_bytes, [&](std::string_view reply) {
      const uint32_t round = sender.pending_rounds.front();
      sender.pending_rounds.pop_front();
      fan_in_.VerifyFlow(round, sender.index, reply);
      if (++flow_counts_[round] == options_.sender_count) fan_in_.FinishRound(round);
    });
  }

  void RunLoop(Loop& loop) {
    std::array<epoll_event, 256> events{{{EPOLLIN | EPOLLET, {.u64 = kWakeToken}}}};
    CheckSyscall(epoll_ctl(loop.epoll, EPOLL_CTL_ADD, loop.wake_event, events.data()), "epoll_ctl");
    for (;;) {
      const int event_count = epoll_wait(loop.epoll, events.data(), events.size(), -1);
      bool has_new_rounds = false;
      for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
        if (event.data.u64 == kWakeToken) {
          has_new_rounds = true;
        } else {
          HandleEvents(loop.senders[event.data.u64], event.events);
        }
      }
      if (has_new_rounds) SendRequests(loop);
    }
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::vector<std::atomic<uint32_t>> flow_counts_;  // By round.
  std::vector<Loop> loops_;
};

}  // namespace

std::unique_ptr<FanInTransport> CreateTlsFanIn(FanIn& fan_in) {
  return std::make_unique<TlsFanIn>(fan_in);
}

}  // namespace coflow
