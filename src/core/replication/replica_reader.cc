#include "core/replication/replica_reader.h"

namespace coflow {

ReplicaContent GetContent(const FactTable& table) {
  ReplicaContent content{table.GetWatermark()};
  for (const auto& [id, entry] : table.GetFacts())
    content.facts.emplace_hint(content.facts.end(), id, FactChange{id, entry.version, entry.value});
  return content;
}

void MergeContent(ReplicaContent& content, const ReplicaContent& other) {
  // A later epoch has caught up with every committed erasure. An earlier one that lacks one of its
  // facts is of another life of the owner, which has history 0 too under release 0.5.0.
  const auto get_erased_version = [](const ReplicaContent& replica, const ReplicaContent& peer) {
    return replica.watermark.epoch < peer.watermark.epoch ? FactVersion{} : replica.watermark;
  };
  absl::erase_if(content.facts, [&](const auto& entry) {
    return entry.second.version <= get_erased_version(other, content) &&
           !other.facts.contains(entry.first);
  });
  for (const auto& [id, fact] : other.facts) {
    const auto own = content.facts.find(id);
    if (fact.version >
        (own != content.facts.end() ? own->second.version : get_erased_version(content, other)))
      content.facts[id] = fact;
  }
  content.watermark = std::max(content.watermark, other.watermark);
}

ReplicaReader::ReplicaReader(const Coordination& coordination, HostId host,
                             const WitnessStateFrame& response)
    : coordination_(coordination),
      link_(coordination_, host),
      progress_time_(coordination.services.now) {
  OpenSession(response);
}

void ReplicaReader::OpenSession(const WitnessStateFrame& response) {
  coordination_.witnesses = response.witnesses;
  coordination_.ballot.epoch =
      std::max(response.ballot.epoch, response.witnesses.version.epoch) + 1;
  link_.Open(/*with_session=*/true);
}

void ReplicaReader::HandleFrame(const WitnessStateFrame& frame) {
  if (content_ || frame.request_id != link_.request_id || !frame.has_store) return;
  if (frame.ballot != coordination_.ballot) return OpenSession(frame);
  link_.HandleState(frame);
}

void ReplicaReader::HandleFrame(const WitnessPageFrame& frame) {
  const FactId cursor = link_.scan_cursor;
  const std::optional<std::vector<FactChange>> differences = link_.HandlePage(frame);
  if (link_.scan_cursor != cursor) progress_time_ = coordination_.services.now;
  if (!differences) return;
  ReplicaContent content = GetContent(coordination_.table);
  content.watermark = link_.response.watermark;
  for (const FactChange& fact : *differences)
    fact.value ? void(content.facts[fact.id] = fact) : void(content.facts.erase(fact.id));
  content_ = std::move(content);
}

}  // namespace coflow
