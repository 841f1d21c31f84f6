// Sends the probes with which the ports measure delays; see QueueProbeFrame.
#pragma once

#include "core/peer/transmitter.h"

namespace coflow {

// Sends a probe or its response, in the switch queue for its direction.
void SendQueueProbe(Transmitter& transmitter, HostId peer, const QueueProbeFrame& frame);

// Sets `frame.sent_time` and sends the probe to a random host, which is seldom one of the port's
// busy peers. The queues of those are not this port's.
void ProbeRandomPeer(NodeServices& services, Transmitter& transmitter, QueueProbeFrame frame);

}  // namespace coflow
