// The fan-in as a gather. The aggregator is host 0, and server i is host i + 1.
#include <unistd.h>

#include "fan_in.h"
#include "gather_client.h"

namespace coflow {
namespace {

class GatherFanIn final : public FanInTransport {
 public:
  explicit GatherFanIn(FanIn& fan_in) : fan_in_(fan_in), options_(fan_in.GetOptions()) {}

  void RunSender(uint32_t server, const std::function<void()>& on_listening) override {
    OpenHost(server + 1, fan_in_.ListChildren(server));
    const auto handler = [this, server](const Request& request) { HandleRequest(server, request); };
    CheckResult(client_->Serve(gather_.service, handler), "Serve");
    on_listening();
    for (;;) pause();
  }

  void StartAggregator() override { OpenHost(0, fan_in_.ListChildren(FanIn::kAggregator)); }

  void StartRound(uint32_t round, Duration timeout) override {
    gather_.timeout = timeout;
    StartGather(round, [this, round] { fan_in_.FinishRound(round); });
  }

 private:
  void OpenHost(HostId host, const std::vector<uint32_t>& children) {
    client_ = OpenClient(options_.cluster_file, host, options_.is_embedded);
    for (const uint32_t child : children)
      gather_.shards.push_back({static_cast<HostId>(child + 1)});
  }

  void HandleRequest(uint32_t server, const Request& request) {
    const auto round = DecodeRequest<uint32_t>(request);
    const auto reply = [this, request, round, server] {
      request.Reply(fan_in_.GetPayload(round, server));
    };
    if (gather_.shards.empty()) return reply();
    gather_.parent = &request;
    StartGather(round, reply);
  }

  void StartGather(uint32_t round, std::function<void()> on_complete) {
    gather_.request = EncodeRequest(round, options_.request_bytes);
    client_->GatherAsync(
        gather_,
        [this, round](const Reply& reply) {
          if (!reply.error) fan_in_.VerifyFlow(round, reply.host - 1, reply.payload);
        },
        [on_complete = std::move(on_complete)](const Result<GatherUpdate>& update) {
          if (update && update->status == Status::kComplete) on_complete();
        });
  }

  FanIn& fan_in_;
  const FanInOptions& options_;
  std::unique_ptr<Client> client_;
  GatherOptions gather_{.service = "fan-in"};
};

}  // namespace

std::unique_ptr<FanInTransport> CreateGatherFanIn(FanIn& fan_in) {
  return std::make_unique<GatherFanIn>(fan_in);
}

}  // namespace coflow
