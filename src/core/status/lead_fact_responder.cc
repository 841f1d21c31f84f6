#include "core/status/lead_fact_responder.h"

#include "core/status/accepted_manifests.h"
#include "core/status/lead_facts.h"

namespace coflow {

void AnswerLeadFactQuery(const Witness& witness, LogWriter& log, Transmitter& transmitter,
                         HostId peer, const LeadFactQueryFrame& frame, bool is_success_announced) {
  LeadFactFrame response{frame.lead, frame.key};
  response.is_success_announced = is_success_announced;
  const FactTable* table = witness.FindTable(frame.lead);
  if (table == nullptr) return transmitter.Post(peer, response);
  response.witnesses = table->GetWitnesses();
  response.watermark = table->GetWatermark();
  if (const auto fact = ReadLeadFact(*table, frame.key)) {
    const FactVersion watermark = witness.GetOwnerWatermark(frame.lead);
    response.version = table->GetCurrentValue({frame.key, FactKind::kLead, 0}).version;
    response.outcome = fact->outcome;
    response.outcome.Merge(DescribeMoves(fact->moves));
    response.flow_count = GetTargetFlowCount(fact->moves, fact->target_flow_counts, peer);
    response.manifest_sum = FindAcceptedManifestSum(*table, frame.key, peer);
    response.is_from_lead =
        response.version.epoch == watermark.epoch && response.version <= watermark;
  }
  if (response.outcome.IsSuccess()) {
    std::vector<HostId> receivers = ReadReceivers(*table, frame.key);
    std::erase_if(receivers, [&](HostId host) { return host == peer || host == frame.lead; });
    // Hosts with near ids often fail together.
    const size_t count = std::min(receivers.size(), LeadFactFrame::kMaxReceiverCount);
    for (size_t index = 0; index < count; ++index)
      response.receivers.push_back(receivers[index * receivers.size() / count]);
  }
  if (!response.outcome.IsSuccess() || response.is_from_lead)
    return transmitter.Post(peer, response);
  if (!log.GetStore().GetWriteError())
    log.WaitUntilDurable(0s, [&transmitter, peer, response] { transmitter.Post(peer, response); });
}

}  // namespace coflow
