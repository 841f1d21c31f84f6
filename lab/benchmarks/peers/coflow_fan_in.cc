// The fan-in through coflowd. The spec reaches each sender in a plain UDP request, whose cost
// counts.
#include "coflow/client.h"
#include "request_socket.h"

namespace coflow {
namespace {

class CoflowFanIn final : public FanInTransport {
 public:
  explicit CoflowFanIn(FanIn& fan_in) : fan_in_(fan_in), options_(fan_in.GetOptions()) {}

  void RunSender(uint32_t sender, const std::function<void()>& on_listening) override {
    const auto& paths = options_.sender_sockets;
    if (paths.empty()) ExitWithError("the coflow transport requires --sender-sockets");
    client_ = CheckResult(Client::Connect(paths[sender % paths.size()]), "Connect");
    RequestSocket socket(fan_in_.GetSenderAddress(sender));
    on_listening();
    for (;;) {
      const RequestSocket::Datagram request = socket.Receive();
      const std::string_view payload = fan_in_.GetPayload(request.header.round, sender);
      client_->SendAsync(CheckResult(DecodeSpec(request.body), "DecodeSpec"), sender,
                         FlowSource::Copy(std::as_bytes(std::span(payload))), kUnknownHost,
                         [](const Result<>& /*result*/) {});
    }
  }

  void StartAggregator() override {
    client_ = CheckResult(Client::Connect(options_.aggregator_socket), "Connect");
    socket_.emplace(ParseAddress(options_.aggregator_address, 0));
    for (FlowId id = 0; id < options_.sender_count; ++id) coflow_.flows.push_back({.id = id});
  }

  void StartRound(uint32_t round, Duration timeout) override {
    coflow_.id = round;
    coflow_.timeout = timeout;
    const CoflowSpec spec = CheckResult(client_->CreateSpec(coflow_), "CreateSpec");
    client_->OpenAsync(spec, coflow_.flows, [](const Result<StatusUpdate>& /*update*/) {});
    client_->ReadAsync(spec, {}, [this, spec](const Result<ReadResult>& read) {
      if (read && read->status == Status::kComplete) VerifyRound(spec.id, read->flows);
      client_->ReleaseAsync(spec, {}, [](const Result<>& /*result*/) {});
    });
    socket_->SendToSenders(fan_in_, round, EncodeSpec(spec));
  }

 private:
  void VerifyRound(uint32_t round, const std::vector<ReceivedFlow>& flows) {
    if (flows.size() != options_.sender_count) {
      ExitWithError(fmt::format("round {} is complete with {} of {} flows", round, flows.size(),
                                options_.sender_count));
    }
    for (uint32_t sender = 0; sender < flows.size(); ++sender) {
      const std::span<const std::byte> bytes = flows[sender].bytes;
      fan_in_.VerifyFlow(round, sender,
                         {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    }
    fan_in_.FinishRound(round);
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::unique_ptr<Client> client_;
  std::optional<RequestSocket> socket_;
  CoflowOptions coflow_;
};

}  // namespace

std::unique_ptr<FanInTransport> CreateCoflowFanIn(FanIn& fan_in) {
  return std::make_unique<CoflowFanIn>(fan_in);
}

}  // namespace coflow
