#include "core/retention/copy_pass.h"

#include "core/retention/repair_tuning.h"

namespace coflow {

std::optional<CopyPass::Copy> CopyPass::TakeNextCopy() {
  if (!position_ || offers_.size() >= RepairTuning::kMaxTaskCount) return std::nullopt;
  CopyStore::Position next_position = *position_;
  std::optional<CopyRecord> record;
  do {
    record = copies_.TakeNextCopy(receiver_, next_position);
  } while (record && copies_.FindIntegrity(MakeCopyId(next_position.key, receiver_,
                                                      record->attempt)) != Integrity::kIntact);
  if (!record) {
    position_.reset();
    return std::nullopt;
  }
  // CopySender transfers one attempt of a flow at a time.
  const CoflowKey key = next_position.key;
  const FlowId flow_id = record->attempt.flow_id;
  if (offers_.lower_bound({key, flow_id, 0}) != offers_.upper_bound({key, flow_id, kUnknownHost}))
    return std::nullopt;
  position_ = next_position;
  return Copy{key, {record->spec, receiver_, record->attempt}};
}

void CopyPass::OfferCopy(HostId destination, const Copy& copy, IfUnreachable if_unreachable) {
  const Attempt& attempt = copy.offer.attempt;
  offers_.emplace(copy.key, attempt.flow_id, destination);
  copy_sender_.StartCopy(destination, copy.key, copy.offer,
                         copies_.FindPayload(MakeCopyId(copy.key, receiver_, attempt)),
                         if_unreachable);
}

bool CopyPass::FinishOffer(HostId destination, const CopyResultFrame& frame) {
  return offers_.erase({frame.key, frame.attempt.flow_id, destination}) > 0;
}

bool CopyPass::HasSuspects() const {
  return std::ranges::count(copies_.GetSuspects(), receiver_, &CopyId::receiver) > 0;
}

void CopyPass::CancelOffers(HostId destination) {
  absl::erase_if(offers_, [&](const auto& offer) {
    const auto [key, flow_id, host] = offer;
    if (host == destination) copy_sender_.CancelCopy(host, receiver_, key, flow_id);
    return host == destination;
  });
}

}  // namespace coflow
