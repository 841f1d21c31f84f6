#include "ipc/channel_setup.h"

#include "base/requests.h"

namespace coflow::ipc {
namespace {

constexpr size_t kAnswerFrameCount = 3;
// The request id and the tag of the request.
const std::array kOfferBody{std::byte{0},
                            static_cast<std::byte>(ClientRequest(StopRequest{}).index())};

}  // namespace

void ChannelOffer::Send(FrameWriter& writer, int socket) {
  channel_ = std::make_shared<SharedChannel>();
  const Result<Descriptor> region = channel_->CreateRegion();
  if (!region || !writer.TrySendFrame(socket, FrameType::kRequest, kOfferBody, region->Get()))
    channel_ = nullptr;
}

std::shared_ptr<SharedChannel> ChannelOffer::HandleFrame(Frame& frame) {
  if (!channel_ || !frame.descriptor) return nullptr;
  descriptors_.push_back(std::move(*frame.descriptor));
  if (descriptors_.size() < kAnswerFrameCount) return nullptr;
  std::vector<Descriptor> descriptors = std::exchange(descriptors_, {});
  std::shared_ptr<SharedChannel> channel = std::exchange(channel_, nullptr);
  const bool is_open =
      channel->MapPeerRegion(descriptors[0].Get()) &&
      channel->SetWakeDescriptors(std::move(descriptors[1]), std::move(descriptors[2]));
  return is_open ? channel : nullptr;
}

bool IsChannelOffer(const Frame& frame) {
  return frame.descriptor && frame.type == FrameType::kRequest &&
         std::ranges::equal(frame.body, kOfferBody);
}

std::shared_ptr<SharedChannel> AcceptChannelOffer(const Frame& offer, FrameWriter& writer,
                                                  int socket) {
  auto channel = std::make_shared<SharedChannel>();
  if (!offer.descriptor || !channel->MapPeerRegion(offer.descriptor->Get())) return nullptr;
  const Result<Descriptor> region = channel->CreateRegion();
  if (!region || !channel->SetWakeDescriptors(SharedChannel::CreateWakeDescriptor(),
                                              SharedChannel::CreateWakeDescriptor()))
    return nullptr;
  for (const int descriptor :
       {region->Get(), channel->GetPeerWakeDescriptor(), channel->GetWakeDescriptor()}) {
    if (!writer.TrySendFrame(socket, FrameType::kChannel, {}, descriptor)) return nullptr;
  }
  return channel;
}

}  // namespace coflow::ipc
