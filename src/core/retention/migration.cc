#include "core/retention/migration.h"

namespace coflow {
namespace {

// These formats kept the second copy of a flow within one host as a coflow of this owner. The
// flow's host makes a new copy.
constexpr uint32_t kLegacyReplicaUid = ~uint32_t{0};

}  // namespace

void Migration::Restore(CoflowKey key, const legacy::ReleaseRecord& record) {
  std::vector<FlowId>& flow_ids = coflows_[key].released_flows;
  flow_ids.insert(flow_ids.end(), record.flow_ids.begin(), record.flow_ids.end());
}

void Migration::Restore(CoflowKey key, const legacy::TombstoneRecord& record) {
  coflows_[key].tombstone = record;
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyTombstone));
}

void Migration::Restore(CoflowKey key, const legacy::LeadRecord& record,
                        const PayloadRef& payload) {
  Coflow& coflow = coflows_[key];
  coflow.lead = record;
  if (auto receivers = LoadValue<std::vector<legacy::HostManifest>>(payload)) {
    coflow.receivers = std::move(*receivers);
  } else if (payload) {
    services_.environment.ReportDiskFailure(receivers.error());  // No other host has the list.
  }
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyLead));
}

void Migration::Restore(CoflowKey key, const legacy::WitnessRecord& /*record*/) {
  obsolete_groups_.insert(MakeGroup(key, GroupKind::kLegacyWitness));
}

bool Migration::HasFact(CoflowKey key, FactKind kind) const {
  return facts_.GetTable().GetFacts().contains({key, kind, 0});
}

void Migration::WriteFacts() {
  for (const auto& [key, coflow] : coflows_) {
    if (coflow.lead && !HasFact(key, FactKind::kLead)) WriteLeadFacts(key, *coflow.lead, coflow);
    if (HasFact(key, FactKind::kReceiver)) continue;
    if (coflow.tombstone) {
      // A tombstone has no spec, and a released holding needs none.
      const CoflowSpec spec{.lead = services_.options.host, .lead_boot_id = 1, .timeout = 1s};
      facts_.WriteFact(
          {key, FactKind::kReceiver, 0},
          ReceiverFact{.spec = spec, .outcome = coflow.tombstone->outcome, .is_released = true});
    } else if (coflow.inbound) {
      WriteReceiverFacts(key, *coflow.inbound, coflow);
    }
  }
}

void Migration::DropRecords() {
  coflows_.clear();
  for (const Group group : std::exchange(obsolete_groups_, {})) log_.GetStore().Drop(group);
}

void Migration::WriteLeadFacts(CoflowKey key, const legacy::LeadRecord& record,
                               const Coflow& coflow) {
  FactId id{key, FactKind::kLead, 0};
  for (const legacy::HostManifest& receiver : coflow.receivers) {
    ++id.index;
    facts_.WriteFact(id, std::vector<HostId>{receiver.host});
  }
  LeadFact fact{.spec = record.spec,
                .outcome = record.decided.GetStatuses(),
                .flow_list_digest = lead_.ComputeRestoredListDigest(record.spec),
                .deadline = {record.deadline}};
  for (const legacy::WitnessAnchor& witness : record.witnesses) {
    if (witness.deadline) fact.deadline.push_back(*witness.deadline);
  }
  facts_.WriteFact({key, FactKind::kLead, 0}, fact);
}

void Migration::WriteReceiverFacts(CoflowKey key, const legacy::InboundRecord& record,
                                   const Coflow& coflow) {
  Holding& holding = *inventory_.FindHolding(key);
  if (holding.state != HoldingState::kRestored) return;
  // The lead's own flows are described by its record, which follows them in the log.
  Outcome outcome = record.outcome;
  if (coflow.lead) outcome.Merge(coflow.lead->decided);
  std::optional<ManifestDigest> digest = record.manifest;
  for (const legacy::HostManifest& receiver : coflow.receivers) {
    if (receiver.host == services_.options.host) digest = receiver.manifest;
  }
  const bool is_replica = record.spec.owner_uid == kLegacyReplicaUid;
  if (!outcome.IsFinal(record.spec)) outcome = {};
  if (!digest && !outcome.IsFailure(record.spec) && !is_replica) return;

  Manifest& manifest = *holding.manifest;
  for (const FlowId flow_id : coflow.released_flows) {
    const ManifestFlow* flow = manifest.FindFlow(flow_id);
    if (flow != nullptr && flow->state == FlowState::kStored)
      manifest.SetFlowState(*flow, FlowState::kReleased);
  }
  while (!manifest.WriteParts(/*includes_last_part=*/true)) {
  }
  facts_.WriteFact(
      {key, FactKind::kReceiver, 0},
      ReceiverFact{record.spec, outcome.GetStatuses(), digest.value_or(manifest.GetDigest()),
                   /*is_sealed=*/digest.has_value(), /*is_released=*/is_replica});
}

}  // namespace coflow
