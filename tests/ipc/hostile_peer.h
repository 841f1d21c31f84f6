#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "ipc/framing.h"

namespace coflow::ipc {

// A reader whose channel's peer region can be set to any bytes.
struct HostilePeer {
  HostilePeer() {
    COFLOW_CHECK(ftruncate(file.Get(), SharedChannel::kRegionBytes) == 0);
    region = static_cast<SharedChannel::Region*>(mmap(
        nullptr, SharedChannel::kRegionBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0));
    fcntl(file.Get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE);
    COFLOW_CHECK(channel->CreateRegion() && channel->MapPeerRegion(file.Get()));
    reader.SetChannel(channel);
  }
  HostilePeer(const HostilePeer&) = delete;
  HostilePeer& operator=(const HostilePeer&) = delete;
  ~HostilePeer() { munmap(region, SharedChannel::kRegionBytes); }

  Descriptor file{memfd_create("test", MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  SharedChannel::Region* region = nullptr;
  std::shared_ptr<SharedChannel> channel = std::make_shared<SharedChannel>();
  FrameReader reader;
};

}  // namespace coflow::ipc
