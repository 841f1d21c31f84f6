// Feeds frames, requests, delays and restarts to real nodes that have coflows in progress.
//
// The frames count as authenticated, so they can falsify an outcome. The nodes must not crash,
// hang or use memory wrongly, now or when they replay what they logged.
#include <cstdlib>

#include "sim/cluster.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr HostId kHostCount = 3;
constexpr int kMaxStepCount = 48;
constexpr std::array<uint64_t, 4> kFlowSizes{0, 900, 70'000, (1 << 20) + 1};
constexpr std::array<Duration, 6> kDelays{20us, 300us, 3ms, 40ms, 400ms, 3s};

// Fills a message from the input. Unlike Decoder it cannot fail, and it favours small values.
class Generator {
 public:
  static constexpr bool kIsDecoder = true;

  explicit Generator(Bytes input) : input_(input) {}

  template <typename... Fields>
  void operator()(Fields&&... fields) {
    (Fill(fields), ...);
  }
  void Require(bool /*condition*/) {}
  Bytes GetRaw(size_t size) {
    const Bytes bytes = input_.first(std::min(size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }
  // The size of the payload that ends a frame.
  Bytes GetTail() { return GetRaw(ConsumeByte()); }
  [[nodiscard]] bool IsEmpty() const { return input_.empty(); }

  // Zero at the end of the input.
  uint8_t ConsumeByte() {
    const Bytes bytes = GetRaw(1);
    return bytes.empty() ? 0 : static_cast<uint8_t>(bytes[0]);
  }
  template <typename Container>
  const auto& Pick(const Container& values) {
    return values[ConsumeByte() % values.size()];
  }

 private:
  uint64_t ConsumeInteger() {
    const uint8_t selector = ConsumeByte();
    if (selector < 128) return selector % 4;
    if (selector < 160) return kFlowSizes[selector % kFlowSizes.size()];
    if (selector < 192) return (selector & 3) << 8 | ConsumeByte();
    return (uint64_t{ConsumeByte()} << selector % 64) - ConsumeByte() % 2;
  }
  void Fill(Fixed64& field) { field.value = ConsumeInteger(); }
  void Fill(bool& field) { field = ConsumeByte() % 2 != 0; }
  void Fill(Duration& field) { field = Duration(ConsumeInteger()); }
  void Fill(Time& field) { field = Time(Duration(ConsumeInteger())); }
  void Fill(Bytes& field) { field = GetRaw(ConsumeByte()); }
  void Fill(std::string& field) { field = AsText(GetRaw(ConsumeByte() % 4)); }
  template <typename T>
  void Fill(std::vector<T>& field) {
    field.resize(ConsumeByte() % 5);
    for (T& element : field) Fill(element);
  }
  template <typename T>
  void Fill(std::optional<T>& field) {
    if (ConsumeByte() % 2 != 0) Fill(field.emplace());
  }
  template <typename T>
  void Fill(T& field) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      field = static_cast<T>(ConsumeInteger());
    } else if constexpr (requires { field.Serialize(*this); }) {
      field.Serialize(*this);
    } else {
      Serialize(*this, field);
    }
  }

  Bytes input_;
};

class FuzzRun {
 public:
  explicit FuzzRun(Bytes input)
      : input_(input),
        cluster_({.host_count = kHostCount,
                  .fabric = {.link_mbps = 1000},
                  .node = {.storage_quota_bytes = 64 << 20,
                           .memory_quota_bytes = 1 << 20,
                           .retry_period = 2s,
                           .missed_retention = 1s,
                           .copy_retention = 4s,
                           .outcome_timeout = 200ms}}) {}

  void Run() {
    CreateCoflow(0, 50ms, false);
    CreateCoflow(1, 20ms, true);
    CreateCoflow(2, 2s, false);
    for (int step = 0; step < kMaxStepCount && !input_.IsEmpty(); ++step) {
      const HostId host = input_.ConsumeByte() % kHostCount;
      const uint8_t action = input_.ConsumeByte() % 16;
      if (action < 8) {
        Deliver(host, GenerateFrame());
      } else if (action < 9) {
        Deliver(host, input_.GetRaw(input_.ConsumeByte()));
      } else if (action < 13) {
        cluster_.GetHost(host).Submit(GenerateRequest());
      } else if (action < 14) {
        Restart(cluster_.GetHost(host));
      } else {
        cluster_.RunFor(input_.Pick(kDelays));
      }
    }
    cluster_.RunFor(300ms);
  }

 private:
  // Flow 3 is left for the input to send.
  void CreateCoflow(HostId lead, Duration timeout, bool finish_late) {
    SimulatedHost& host = cluster_.GetHost(lead);
    const CoflowSpec spec =
        host.CreateSpec(
                {.id = lead, .timeout = timeout, .finish_late = finish_late, .flows = flows_})
            .value();
    specs_.push_back(spec);
    host.Submit(OpenRequest{spec, flows_, /*watch=*/true});
    for (FlowId id = 0; id < 3; ++id) {
      cluster_.GetHost(flows_[id].sender)
          .Submit(MakeSendRequest(spec, id, {.size = kFlowSizes[id]}, flows_[id].receiver));
    }
  }

  std::vector<std::byte> GenerateFrame() {
    const CoflowSpec& spec = input_.Pick(specs_);
    const size_t tag = input_.ConsumeByte() % std::variant_size_v<Frame>;
    std::vector<std::byte> bytes;
    [&]<size_t... kTags>(std::index_sequence<kTags...>) {
      ((tag == kTags ? AppendFrame<std::variant_alternative_t<kTags, Frame>>(spec, bytes) : void()),
       ...);
    }
    (std::make_index_sequence<std::variant_size_v<Frame>>{});
    return bytes;
  }

  // Keys, specs and checksums cannot be guessed, so they come from a real coflow.
  template <typename Message>
  void AppendFrame(const CoflowSpec& spec, std::vector<std::byte>& bytes) {
    Message frame;
    input_(frame);
    if constexpr (requires { frame.key; }) frame.key = ComputeKey(spec);
    if constexpr (requires { frame.checksum; }) {
      if (frame.checksum < 3) {
        frame.checksum = FlowContent{.size = kFlowSizes[frame.checksum]}.ComputeChecksum();
      }
    }
    if constexpr (requires { frame.attempt; }) {
      if (frame.attempt.checksum < 3) {
        frame.attempt.size = kFlowSizes[frame.attempt.checksum];
        frame.attempt.checksum = FlowContent{.size = frame.attempt.size}.ComputeChecksum();
      }
    }
    if constexpr (std::is_same_v<Message, OfferFrame>) {
      if (frame.spec) frame.spec = spec;
    } else if constexpr (std::is_same_v<Message, ReportFrame>) {
      if (frame.query) frame.query->spec = spec;
    } else if constexpr (requires { frame.spec; }) {
      frame.spec = spec;
    }
    EncodeFrame(bytes, frame);
  }

  void Deliver(HostId host_id, Bytes plaintext) {
    const HostId peer = (host_id + 1 + input_.ConsumeByte() % (kHostCount - 1)) % kHostCount;
    const BootId boot_id = cluster_.GetHost(peer).GetBootId() + input_.ConsumeByte() / 250;
    SimulatedHost& host = cluster_.GetHost(host_id);
    host.GetNode().HandleDatagram(host.GetLocalTime(),
                                  {peer, boot_id, cluster_.GetHost(peer).TakeSequence(host_id)},
                                  plaintext);
    host.Wake();
  }

  ClientRequest GenerateRequest() {
    CoflowSpec spec = input_.Pick(specs_);
    const uint8_t variation = input_.ConsumeByte();
    if (variation >= 224) ++spec.id;
    if (variation >= 240) input_(spec.lead, spec.weight, spec.flow_count, spec.max_fan_in);
    std::vector<FlowId> ids;
    input_(ids);
    switch (input_.ConsumeByte() % 10) {
      case 0: {
        std::vector<ExpectedFlow> flows = flows_;
        if (variation % 2 != 0) input_(flows);
        return OpenRequest{spec, flows};
      }
      case 1:
        return WatchRequest{spec};
      case 2:
        return ReadRequest{spec, ids};
      case 3:
        return ReleaseRequest{spec, ids};
      case 4:
        return CancelRequest{spec};
      case 5:
        return StatusRequest{spec};
      case 6:
        return ListRequest{};
      default:
        const FlowContent content{.phase = variation % 2U, .size = input_.Pick(kFlowSizes)};
        const FlowId id = 4 - input_.ConsumeByte() % 5;
        return MakeSendRequest(spec, id, content, input_.ConsumeByte() % (kHostCount + 1));
    }
  }

  void Restart(SimulatedHost& host) {
    const uint8_t kind = input_.ConsumeByte() % 3;
    host.Kill();
    if (kind == 1) host.LosePower();
    if (kind == 2) host.GetFileSystem().Wipe();
    if (!host.Start()) std::abort();
  }

  Generator input_;
  SimulatedCluster cluster_;
  const std::vector<ExpectedFlow> flows_{{0, 0, 1}, {1, 0, 0}, {2, 1, 2}, {3, 0, 2}};
  std::vector<CoflowSpec> specs_;
};

}  // namespace
}  // namespace coflow

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  coflow::FuzzRun(std::as_bytes(std::span(data, size))).Run();
  return 0;
}
