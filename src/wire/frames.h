// The plaintext of a datagram is a sequence of frames: see frame_codec.h. Every frame is idempotent
// and fits the smallest path MTU. docs/wire-format.md describes the exchanges.
#pragma once

#include <variant>

#include "wire/directory_frames.h"
#include "wire/gather_frames.h"
#include "wire/peer_frames.h"
#include "wire/port_frames.h"
#include "wire/stored_frames.h"
#include "wire/transfer_frames.h"

namespace coflow {

// The order is the wire format: append only.
using Frame = std::variant<
    PingFrame, PongFrame, QueueProbeFrame, ThresholdFrame, OfferFrame, DataFrame, GrantFrame,
    RequestFrame, ReplyFrame, CallProgressFrame, GatherStatusFrame, GatherProposalFrame,
    ReceiptFrame, WithdrawFrame, FlowListFrame, ReportFrame, StatusFrame, StatusAckFrame,
    CopyOfferFrame, CopyRequestFrame, CopyResultFrame, HeldCopiesFrame, ObsoleteCopiesFrame,
    WitnessOpenFrame, WitnessStateFrame, WitnessWriteFrame, WitnessAckFrame, WitnessScanFrame,
    WitnessPageFrame, WitnessNoticeFrame, CopyLossFrame, HandlerOverrunFrame, CopyHandoverFrame,
    CopySearchFrame, LeadFactQueryFrame, LeadFactFrame, OutcomeCheckFrame, LegacyCopiesFrame,
    ShutdownFrame, CopyTombstonesFrame, OutlierFrame, PortProbeFrame, RecordFrame,
    DirectoryDigestFrame, RecordQueryFrame, RecordPageFrame, SurplusNoticeFrame, StatusProxyFrame>;

}  // namespace coflow
