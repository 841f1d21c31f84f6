// Decodes the input as each message of the directory, and feeds it as frames to nodes whose
// directory is active. The frames count as authenticated, so they can falsify the directory. The
// nodes must not crash, hang or use memory wrongly.
#include <cstdlib>

#include "config/joiner_config.h"
#include "sim/addressed_network.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxDirectoryStepCount = 24;
constexpr std::array<Duration, 4> kStepDelays{0us, 500us, 200ms, 6s};

void DecodeMessages(Bytes input) {
  DecodeJoinMessage<JoinRequest>(input);
  DecodeJoinMessage<JoinResponse>(input);
  static_cast<void>(
      ParseJoinerSettings({reinterpret_cast<const char*>(input.data()), input.size()}));
  if (const std::optional<HostRecord> record = DecodeHostRecord(input)) {
    if (DecodeHostRecord(Encode(*record)) != record) std::abort();
  }
}

// A step is a selector and the fields of a frame. A record names a real host, and can have the
// bytes of a real record, which the fuzzer could not guess.
std::vector<std::byte> MakeFrame(AddressedNetwork& network, uint8_t selector, Bytes fields) {
  std::vector<std::byte> frame;
  if (selector % 8 < 4) {
    Encoder{frame}(2 * (kTagOf<Frame, RecordFrame> + selector % 8), fields);
    return frame;
  }
  uint8_t index = 0;
  RecordVersion version;
  Decoder decoder(fields);
  decoder(index, version.sequence, version.boot_id, version.state);
  Bytes bytes = decoder.GetRaw(decoder.GetRemainingSize());
  const std::vector<std::byte> real_bytes = Encode(
      HostRecord{"host", "1:7400", {}, 1000, 0, {{0, AddressedNetwork::kService, "", 1, {1}}}});
  if (selector % 8 < 6) bytes = real_bytes;
  if (version.state != RecordState::kLive) bytes = {};
  const HostId host = network.machines[index % network.machines.size()].GetHostId();
  EncodeFrame(frame, RecordFrame{static_cast<HostId>(host + index / 64), version, 0,
                                 static_cast<uint32_t>(bytes.size()), 0, bytes});
  return frame;
}

void FeedFrames(Bytes input) {
  AddressedNetwork network({.listed_count = 2});
  network.AddMachine().Join(&network.machines[0]);
  network.AddMachine().Join(&network.machines[1]);
  for (Machine& machine : network.machines) machine.Serve({machine.GetIndex()});
  network.RunFor(300ms);
  Decoder decoder(input);
  for (int step = 0; step < kMaxDirectoryStepCount && decoder.GetRemainingSize() > 0; ++step) {
    const auto selector = static_cast<uint8_t>(decoder.GetRaw(1).front());
    Bytes fields;
    decoder(fields);
    Machine& source = network.machines[selector / 8 % 4];
    const Machine& destination = network.machines[(source.GetIndex() + 1 + selector / 32 % 2) % 4];
    const std::vector<std::byte> frame = MakeFrame(network, selector, fields);
    if (frame.size() < kMinMtu) source.SendDatagram(destination.GetHostId(), frame);
    network.RunFor(kStepDelays[selector / 64]);
    source.Gather({0, 1, 2, 3}, "query", 50ms);
  }
  network.RunFor(2s);
  for (const Machine& machine : network.machines) static_cast<void>(machine.ListHosts());
}

}  // namespace
}  // namespace coflow

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const coflow::Bytes input = std::as_bytes(std::span(data, size));
  coflow::DecodeMessages(input);
  coflow::FeedFrames(input);
  return 0;
}
