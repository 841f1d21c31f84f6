// How a node without a store responds to the frames of stored coflows. It refuses every role
// explicitly, so that no peer waits for it or counts it as a witness or as the holder of a copy.
#pragma once

#include "core/peer/transmitter.h"

namespace coflow {

template <typename Message>
void RefuseStoredFrame(Transmitter& transmitter, HostId peer, const Message& frame) {
  if constexpr (std::is_same_v<Message, WitnessOpenFrame>) {
    transmitter.Post(peer,
                     WitnessStateFrame{
                         .owner = frame.owner, .request_id = frame.request_id, .has_store = false});
  } else if constexpr (std::is_same_v<Message, LeadFactQueryFrame>) {
    transmitter.Post(peer, LeadFactFrame{frame.lead, frame.key});
  } else if constexpr (std::is_same_v<Message, FlowListFrame>) {
    transmitter.Post(peer, ReportFrame{ComputeKey(frame.spec), {.failure = MissReason::kRefused}});
  } else if constexpr (std::is_same_v<Message, OfferFrame>) {
    transmitter.Post(peer, ReceiptFrame{frame.key, frame.attempt.flow_id, frame.attempt.checksum,
                                        AttemptResult::kNoStore});
  } else if constexpr (std::is_same_v<Message, CopyOfferFrame> ||
                       std::is_same_v<Message, CopyRequestFrame>) {
    // A requested copy is in a data directory that this host had before, and may have again.
    transmitter.Post(peer,
                     CopyResultFrame{ComputeKey(frame.spec), frame.attempt, CopyResult::kRefused});
  } else if constexpr (std::is_same_v<Message, HeldCopiesFrame>) {
    transmitter.Post(peer, ObsoleteCopiesFrame{{frame.time, {}, /*needs_mirror=*/true}});
  } else if constexpr (std::is_same_v<Message, CopyLossFrame>) {
    if (!frame.is_ack) transmitter.Post(peer, CopyLossFrame{frame.loss_count, /*is_ack=*/true});
  } else if constexpr (std::is_same_v<Message, CopySearchFrame>) {
    if (!frame.is_ack) transmitter.Post(peer, CopySearchFrame{frame.search_id, /*is_ack=*/true});
  } else if constexpr (std::is_same_v<Message, StatusFrame>) {
    // A success is for a data directory that this host had before, and may have again.
    if (frame.needs_ack && !frame.outcome.IsSuccess()) {
      transmitter.Post(peer, StatusAckFrame{frame.key, frame.outcome, frame.flow_count});
    }
  }
}

}  // namespace coflow
