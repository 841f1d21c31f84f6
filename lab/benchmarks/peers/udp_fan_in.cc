// The floor of a durable fan-in: no encryption, pacing, acknowledgement or retransmission, and one
// fdatasync over prewritten blocks for each round. A lost datagram makes its round a miss.
#include <fcntl.h>

#include <thread>

#include "request_socket.h"

namespace coflow {
namespace {

constexpr size_t kBodyBytes = RequestSocket::kMaxDatagramBytes - sizeof(RequestSocket::Header);
constexpr size_t kMaxOpenRoundCount = 1024;

class UdpFanIn final : public FanInTransport {
 public:
  explicit UdpFanIn(FanIn& fan_in) : fan_in_(fan_in), options_(fan_in.GetOptions()) {}

  void RunSender(uint32_t sender, const std::function<void()>& on_listening) override {
    RequestSocket socket(fan_in_.GetSenderAddress(sender));
    on_listening();
    for (;;) {
      const RequestSocket::Datagram request = socket.Receive();
      const uint32_t round = request.header.round;
      const std::string_view payload = fan_in_.GetPayload(round, sender);
      for (uint32_t offset = 0; offset < payload.size(); offset += kBodyBytes) {
        socket.Send(request.source, {round, sender, offset}, payload.substr(offset, kBodyBytes));
      }
    }
  }

  void StartAggregator() override {
    round_bytes_.resize(size_t{options_.sender_count} * options_.flow_bytes);
    if (!options_.sync_file.empty()) {
      file_ = CheckSyscall(open(options_.sync_file.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600),
                           fmt::format("open --sync-file {}", options_.sync_file.string()));
      SyncRoundBytes();
    }
    socket_.emplace(ParseAddress(options_.aggregator_address, 0));
    std::thread([this] {
      for (;;) HandleDatagram(socket_->Receive());
    }).detach();
  }

  void StartRound(uint32_t round, Duration /*timeout*/) override {
    socket_->SendToSenders(fan_in_, round, {});
  }

 private:
  void HandleDatagram(const RequestSocket::Datagram& datagram) {
    const auto [round, sender, offset] = datagram.header;
    if (round >= fan_in_.GetRoundCount() || sender >= options_.sender_count ||
        offset >= options_.flow_bytes ||
        datagram.body != fan_in_.GetPayload(round, sender).substr(offset, kBodyBytes)) {
      ExitWithError(
          fmt::format("wrong bytes for round {}, sender {}, offset {}", round, sender, offset));
    }
    // Rounds that overlap share this buffer: the file exists to be timed, not to be read.
    datagram.body.copy(&round_bytes_[size_t{sender} * options_.flow_bytes + offset], kBodyBytes);
    if ((received_bytes_[round] += datagram.body.size()) == round_bytes_.size()) {
      if (file_ >= 0) SyncRoundBytes();
      fan_in_.FinishRound(round);
      received_bytes_.erase(round);
    }
    if (received_bytes_.size() > kMaxOpenRoundCount) received_bytes_.erase(received_bytes_.begin());
  }

  void SyncRoundBytes() {
    const size_t size =
        CheckSyscall(pwrite(file_, round_bytes_.data(), round_bytes_.size(), 0), "pwrite");
    if (size != round_bytes_.size()) {
      ExitWithError(fmt::format("pwrite wrote {} of {} bytes", size, round_bytes_.size()));
    }
    CheckSyscall(fdatasync(file_), "fdatasync");
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::optional<RequestSocket> socket_;
  int file_ = -1;
  std::string round_bytes_;
  std::map<uint32_t, size_t> received_bytes_;
};

}  // namespace

std::unique_ptr<FanInTransport> CreateUdpFanIn(FanIn& fan_in) {
  return std::make_unique<UdpFanIn>(fan_in);
}

}  // namespace coflow
