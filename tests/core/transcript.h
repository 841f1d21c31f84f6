// Transcript tests: the test plays every peer of one node. It feeds frames to the node, and checks
// the frames that the node sends in return.
#pragma once

#include <gmock/gmock.h>

#include "sim/cluster.h"
#include "sim/frame_format.h"
#include "wire/frame_codec.h"

namespace coflow {

class Transcript {
 public:
  static constexpr HostId kSelf = 0;  // The node under test.

  explicit Transcript(SimulatedClusterOptions options = {.host_count = 5})
      : cluster_(std::move(options)) {
    cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      if (datagram.source == kSelf) output_.push_back(datagram);
      return false;
    });
  }

  // Submit requests, kill and restart through it; then call RunFor.
  SimulatedHost& GetHost() { return cluster_.GetHost(kSelf); }
  // For the specs and the clock of a peer. Its node receives nothing.
  SimulatedHost& GetPeer(HostId peer) { return cluster_.GetHost(peer); }

  // The origin of the next datagram of `peer`.
  DatagramOrigin TakeOrigin(HostId peer) {
    return {peer, GetPeer(peer).GetBootId(), GetPeer(peer).TakeSequence(kSelf)};
  }

  // Feed and RunFor each start a step. The other methods describe the output of the last step.
  template <typename... Frames>
  void Feed(const DatagramOrigin& origin, const Frames&... frames) {
    std::vector<std::byte> plaintext;
    (EncodeFrame(plaintext, frames), ...);
    output_.clear();
    GetHost().GetNode().HandleDatagram(GetHost().GetLocalTime(), origin, plaintext);
    GetHost().Wake();
    cluster_.RunFor(std::chrono::microseconds(100));
  }
  template <typename... Frames>
  void Feed(HostId peer, const Frames&... frames) {
    Feed(TakeOrigin(peer), frames...);
  }
  void RunFor(Duration duration) {
    output_.clear();
    cluster_.RunFor(duration);
  }

  // Lines such as "PongFrame to 2", in order.
  [[nodiscard]] std::vector<std::string> ListOutput() const {
    std::vector<std::string> lines;
    for (const SimulatedDatagram& datagram : output_) {
      for (const std::string& frame : FormatFrames(datagram.GetPlaintext())) {
        lines.push_back(frame.substr(0, frame.find(' ')) + " to " +
                        std::to_string(datagram.destination));
      }
    }
    return lines;
  }
  // The frames of one type that went to `peer`. Their payloads are valid until the next step.
  template <typename Expected>
  [[nodiscard]] std::vector<Expected> ListFrames(HostId peer) const {
    std::vector<Expected> frames;
    for (const SimulatedDatagram& datagram : output_) {
      if (datagram.destination != peer) continue;
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& frame) {
        if constexpr (std::is_same_v<Message, Expected>) frames.push_back(frame);
      });
    }
    return frames;
  }
  [[nodiscard]] const std::vector<SimulatedDatagram>& GetDatagrams() const { return output_; }

 private:
  std::vector<SimulatedDatagram> output_;
  SimulatedCluster cluster_;
};

}  // namespace coflow
