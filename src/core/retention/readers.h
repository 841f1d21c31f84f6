// Answers the clients' Read and Release requests. Both wait for the coflow's outcome, and for this
// host to know what it has of the coflow. A read also waits for flows that are being recovered.
#pragma once

#include "core/replication/read_barrier.h"
#include "core/retention/copy_search.h"
#include "core/retention/directory_owner_check.h"
#include "core/retention/outcome_search.h"
#include "core/retention/scrubber.h"
#include "core/status/follower.h"
#include "core/status/lead.h"
#include "core/status/request_table.h"

namespace coflow {

class Readers {
 public:
  Readers(NodeServices& services, FactLog& facts, const Lead& lead, Inventory& inventory,
          Scrubber& scrubber, const CopySearch& search, OutcomeSearch& outcome_search,
          const DirectoryOwnerCheck& owner_check)
      : services_(services),
        facts_(facts),
        lead_(lead),
        inventory_(inventory),
        scrubber_(scrubber),
        search_(search),
        outcome_search_(outcome_search),
        owner_check_(owner_check),
        barrier_(services, facts) {}

  void HandleRead(RequestHandle handle, ReadRequest request, const ViewRef& view);
  void HandleRelease(RequestHandle handle, ReleaseRequest request, const ViewRef& view);
  void HandleDisconnect(ClientId client);
  // Writes the remaining slices of every release that has begun.
  void FinishReleases();
  void NoteChange(CoflowKey key) { changed_keys_.push_back(key); }
  void HandleRecovery();
  // Returns true if a request may have changed the inventory.
  bool AnswerRequests();

 private:
  enum class Kind : uint8_t { kRead, kReadAnyStatus, kRelease, kSyncedRelease };
  enum class Verification : uint8_t { kNone, kRequested, kRunning };
  // The holding's state and open_count, and whether the coflow has succeeded.
  using CollectionVersion = std::tuple<HoldingState, uint32_t, bool>;
  struct Operation {
    Operation(Readers& readers, Kind request_kind, ViewRef coflow_view);

    [[nodiscard]] bool IsBetweenReleaseSlices() const {
      return kind >= Kind::kRelease && !is_committing && next_index > 0 &&
             next_index < flow_ids.size();
    }

    Kind kind;
    ViewRef view;
    std::vector<FlowId> flow_ids;  // Empty for all flows.
    size_t next_index = 0;         // In those, or in the manifest.
    FlowData data;
    std::optional<FlowId> lost_flow_id;    // Of the manifest. A success can still change the error.
    CollectionVersion collection_version;  // For which a read's `next_index` and `data` are valid.
    Verification verification = Verification::kNone;  // See ReadRequest::verify_storage.
    bool is_committing = false;
    bool reports_uncommitted_release = false;
    std::optional<NodeReply> held_reply;  // Of such a read, until that commit.
    bool can_send_held_reply = false;
    Time release_time = kNever;  // Unless this host had released the coflow before.
    Time reply_time = kNever;    // Of a release that is committed.
    bool has_searched_outcome = false;
    size_t missing_count = 0;  // In the manifest, when a read last waited for a flow.
    Time expiry = kNever;      // Of the current wait.
    // See ConfirmTable.
    bool has_requested_confirmation = false;
    std::optional<Result<>> confirmation;
    Timer timer;
  };

  Operation& AddOperation(RequestHandle handle, Kind kind, const ViewRef& view);
  // Returns false if the request goes on.
  bool AnswerRequest(RequestHandle handle, Operation& operation);
  // These return the reply, or nothing if the request goes on.
  std::optional<NodeReply> AdvanceOperation(RequestHandle handle, Operation& operation);
  std::optional<NodeReply> AdvanceRelease(RequestHandle handle, Operation& operation);
  std::optional<NodeReply> FinishRelease(RequestHandle handle, Operation& operation);
  std::optional<NodeReply> AdvanceRead(RequestHandle handle, Operation& operation);
  std::optional<NodeReply> CollectFlows(RequestHandle handle, Operation& operation,
                                        Holding& holding, bool is_success);
  // Call before a read reports a release of `holding`. Returns false if some are still only in
  // memory, after it has written a slice of those.
  bool PrepareReleaseReport(Operation& operation, Holding& holding);
  // Delays the next such slice until this one is committed.
  std::optional<NodeReply> WaitForDurableRelease(RequestHandle handle, Operation& operation);
  // For a release that is committed.
  void ScheduleReply(CoflowKey key, RequestHandle handle);
  // Returns an error once the operation has waited too long for the sync of a release.
  std::optional<NodeReply> CheckReleaseTimeout(Operation& operation);
  [[nodiscard]] NodeReply ReadUnrecordedFlows(Operation& operation) const;
  [[nodiscard]] std::optional<Error> CheckReleasedFlows(const Operation& operation,
                                                        const Holding* holding) const;
  // Returns true once the fact that lets a later incarnation know of these flows is committed.
  bool CommitManifest(RequestHandle handle, Operation& operation, Holding& holding);
  // Returns nothing until the ReadBarrier has a result for `time`, which only the first call uses.
  std::optional<Result<>> ConfirmTable(RequestHandle handle, Operation& operation, Time time);
  // The `time` that a read needs, unless another daemon cannot have made its reply wrong.
  [[nodiscard]] std::optional<Time> GetConfirmationTime(const Operation& operation,
                                                        const Holding* holding) const;
  // The host that may yet return an absent flow.
  [[nodiscard]] std::optional<HostId> FindSource(const ManifestFlow& flow) const;
  // Whether this host still has bytes of the absent flow that are not known to be damaged.
  [[nodiscard]] bool MayBeIntact(const Holding& holding, const ManifestFlow& flow) const;
  [[nodiscard]] Error ExplainAbsence(const Holding& holding, const ManifestFlow& flow) const;
  // Has the collected flows verified, and then collects them again.
  void StartVerification(RequestHandle handle, Operation& operation, const FlowData& data);
  // Starts a wait unless one is running. Returns false once `timeout` has passed since its start.
  bool KeepWaiting(Operation& operation, Duration timeout);

  NodeServices& services_;
  FactLog& facts_;
  const Lead& lead_;
  Inventory& inventory_;
  Scrubber& scrubber_;
  const CopySearch& search_;
  OutcomeSearch& outcome_search_;
  const DirectoryOwnerCheck& owner_check_;
  ReadBarrier barrier_;
  RequestTable<Operation> operations_;
  std::vector<CoflowKey> changed_keys_;
  absl::btree_set<CoflowKey> unrecovered_keys_;
};

}  // namespace coflow
