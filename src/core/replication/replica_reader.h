// Reads one host's replica of this host's facts for `coflow recover`, whatever its history and its
// directory. It has that host store a ballot, but changes no fact and no set there.
#pragma once

#include "core/replication/witness_link.h"

namespace coflow {

// What one replica has, or several together.
struct ReplicaContent {
  FactVersion watermark;
  absl::btree_map<FactId, FactChange> facts;
};

ReplicaContent GetContent(const FactTable& table);
// Both are of one history. The result is a replica that the owner could have left behind.
void MergeContent(ReplicaContent& content, const ReplicaContent& other);

class ReplicaReader {
 public:
  // `coordination` is the owner's, and `response` is that of `host` to a search.
  ReplicaReader(const Coordination& coordination, HostId host, const WitnessStateFrame& response);

  void HandleFrame(const WitnessStateFrame& frame);
  void HandleFrame(const WitnessAckFrame& frame) { link_.HandleAck(frame); }
  void HandleFrame(const WitnessPageFrame& frame);
  void HandleFrame(const WitnessNoticeFrame& /*frame*/) {}

  [[nodiscard]] HistoryId GetHistory() const { return coordination_.witnesses.GetHistory(); }
  [[nodiscard]] Time GetProgressTime() const { return progress_time_; }
  // Absent until the whole replica has been read.
  [[nodiscard]] const std::optional<ReplicaContent>& GetResult() const { return content_; }

 private:
  void OpenSession(const WitnessStateFrame& response);

  Coordination coordination_;
  WitnessLink link_;
  Time progress_time_;
  std::optional<ReplicaContent> content_;
};

}  // namespace coflow
