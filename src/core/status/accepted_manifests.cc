#include "core/status/accepted_manifests.h"

namespace coflow {
namespace {

FactId GetAcceptedManifestId(CoflowKey key, HostId receiver) {
  constexpr uint32_t kFirstIndex = 1 << 16;
  constexpr uint32_t kHostsPerFact = 32;
  return {key, FactKind::kLead, kFirstIndex + receiver / kHostsPerFact};
}

}  // namespace

void WriteAcceptedManifests(FactLog& facts, CoflowKey key,
                            std::span<const AcceptedManifest> manifests) {
  absl::btree_map<FactId, std::vector<AcceptedManifest>> parts;
  for (const AcceptedManifest& manifest : manifests)
    parts[GetAcceptedManifestId(key, manifest.receiver)].push_back(manifest);
  for (const auto& [id, part] : parts) facts.WriteFact(id, part);
}

uint64_t FindAcceptedManifestSum(const FactTable& table, CoflowKey key, HostId receiver) {
  const PayloadRef value = table.GetCurrentValue(GetAcceptedManifestId(key, receiver)).value;
  if (!value) return 0;
  const auto part = DecodeValue<std::vector<AcceptedManifest>>(value->GetResidentBytes());
  if (!part) return 0;
  const auto found = std::ranges::find(*part, receiver, &AcceptedManifest::receiver);
  return found == part->end() ? 0 : found->sum;
}

}  // namespace coflow
