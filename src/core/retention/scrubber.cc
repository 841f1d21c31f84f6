#include "core/retention/scrubber.h"

#include <atomic>

#include "base/error.h"
#include "core/retention/payload_verifier.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

constexpr Duration kScrubTickInterval = 1s;
// Between the end of a checksum pass and the start of the next.
constexpr Duration kScrubPassInterval = 30s;
// The limits of one tick. Visiting an entry of a table costs one unit of the budget.
constexpr size_t kScrubBudget = 16 * kSliceSize;
constexpr size_t kBlobCheckCost = kScrubBudget / 256;
constexpr size_t kChecksumCost = kScrubBudget / 1024;
constexpr uint64_t kScrubTickBytes = 8 << 20;
constexpr int kTicksPerPositionRecord = 5;
constexpr Group kScrubPositionGroup = MakeGroup(0, GroupKind::kScrubPosition);
// Unreadable bytes count as damaged after this many checks. The delay doubles after each.
constexpr int kDamageFailureCount = 3;
constexpr Duration kMaxUnreadableDelay = 16s;
constexpr Duration kMaxMismatchDelay = 1h;
constexpr int kMaxStalledTickCount = 10;
// Each stalled read occupies a thread. With this many, the whole disk has failed.
constexpr size_t kMaxStalledReadCount = 4;

bool SpendBudget(size_t& budget, size_t cost) {
  budget -= std::min(budget, cost);
  return budget > 0;
}

void EraseCompleteReads(std::vector<std::shared_ptr<PayloadRead>>& reads) {
  std::erase_if(reads, [](const auto& read) { return read->is_complete; });
}

}  // namespace

// Bytes of one flow to be read.
struct Scrubber::Range {
  // It can block.
  CheckResult Verify(std::vector<std::byte>& buffer, std::atomic<uint64_t>& block_count) {
    // Another error, such as a lack of descriptors, says nothing about the flow.
    const auto classify = [](const Result<>& read) {
      return !read && read.error().code == ErrorCode::kDataLoss ? CheckResult::kUnreadable
                                                                : CheckResult::kInconclusive;
    };
    if (is_last_byte) {
      buffer.resize(1);
      return classify(payload->Read(end - 1, buffer));
    }
    std::shared_ptr<PayloadVerifier> verifier =
        prefix ? std::exchange(prefix, nullptr) : std::make_shared<PayloadVerifier>();
    for (; verifier->GetOffset() < end; ++block_count) {
      if (const Result<> read = verifier->ReadBlock(*payload, end, buffer); !read)
        return classify(read);
    }
    // The bytes can have been written again since an earlier incarnation hashed the prefix.
    if (end == payload->GetSize() && verifier->GetChecksum() != id.checksum &&
        std::exchange(is_restored, false)) {
      return Verify(buffer, block_count);
    }
    if (end == payload->GetSize())
      return verifier->GetChecksum() == id.checksum ? CheckResult::kIntact : CheckResult::kMismatch;
    prefix = std::move(verifier);
    return CheckResult::kInconclusive;
  }

  CopyId id;
  uint64_t version = 0;
  PayloadRef payload;
  uint64_t end = 0;
  bool is_last_byte = false;
  bool is_restored = false;  // An earlier incarnation began `prefix`, so its version is unknown.
  std::shared_ptr<PayloadVerifier> prefix;  // Between the parts of a flow that takes several ticks.
};

// A payload with one byte for each range, which is its CheckResult. Reading it performs the checks,
// so they run wherever the driver reads payloads.
class Scrubber::Check final : public Payload {
 public:
  [[nodiscard]] uint64_t GetSize() const override { return ranges.size(); }
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  [[nodiscard]] uint64_t GetSourceDevice() const override { return device; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    std::vector<std::byte> buffer;
    for (std::byte& result : destination) {
      range_index = offset;
      ++block_count;
      result = static_cast<std::byte>(ranges.at(offset++).Verify(buffer, block_count));
    }
    return {};
  }

  // Until the read is complete, other threads may only read the ids and versions.
  mutable std::vector<Range> ranges;
  mutable std::atomic<size_t> range_index = 0;
  mutable std::atomic<uint64_t> block_count = 0;
  uint64_t device = 0;
};

Scrubber::Scrubber(NodeServices& services, LogWriter& log, Inventory& inventory, CopyStore& copies,
                   std::function<void(const CopyId&)> on_damage, VerdictHandler on_verdict)
    : services_(services),
      log_(log),
      inventory_(inventory),
      copies_(copies),
      on_damage_(std::move(on_damage)),
      on_verdict_(std::move(on_verdict)),
      finish_timer_(services.timers, [this] { FinishChecks(); }),
      tick_timer_(services.timers, [this] { HandleTick(); }) {}

Scrubber::~Scrubber() {
  for (const RunningCheck& running : checks_) running.read->on_completion = nullptr;
}

void Scrubber::RestorePosition(const ScrubPositionRecord& record) {
  has_logged_position_ = true;
  flow_cursor_.reset();
  if (record.flow_index) flow_cursor_ = {record.key, *record.flow_index};
  last_copy_ = record.last_copy;
  unfinished_range_.reset();
  if (record.verifier_state.empty()) return;
  unfinished_range_ = std::make_shared<Range>(Range{.id = record.unfinished_id,
                                                    .is_restored = true,
                                                    .prefix = std::make_shared<PayloadVerifier>()});
  unfinished_range_->prefix->ImportState(record.verifier_state);
}

void Scrubber::LogPosition() {
  if (++unlogged_tick_count_ <= kTicksPerPositionRecord || log_.GetStore().GetFlowWriteError())
    return;
  DropPosition();
  ScrubPositionRecord record{.last_copy = last_copy_};
  if (flow_cursor_) {
    record.key = flow_cursor_->key;
    record.flow_index = flow_cursor_->index;
  }
  if (unfinished_range_) {
    record.unfinished_id = unfinished_range_->id;
    record.verifier_state = unfinished_range_->prefix->ExportState();
  }
  log_.AppendRecord(kScrubPositionGroup, record);
  has_logged_position_ = true;
  unlogged_tick_count_ = 1;
}

void Scrubber::DropPosition() {
  unlogged_tick_count_ = 0;
  if (std::exchange(has_logged_position_, false)) log_.GetStore().Drop(kScrubPositionGroup);
}

Scrubber::Suspect& Scrubber::GetSuspect(const CopyId& id, uint64_t version) {
  const auto [entry, is_new] = suspects_.try_emplace(id);
  if (is_new || entry->second.version != version)
    entry->second = {.version = version, .check_time = services_.now};
  if (id.receiver == services_.options.host)
    inventory_.FindHolding(id.key)->storage.TrackVersion(id.flow_id);
  return entry->second;
}

void Scrubber::AddSuspect(const CopyId& id) {
  if (const std::optional<uint64_t> version = FindVersion(id)) GetSuspect(id, *version);
}

void Scrubber::ScheduleBlobCheck(const CopyId& id, Time check_time) {
  const uint64_t version = inventory_.FindHolding(id.key)->storage.GetVersion(id.flow_id);
  GetSuspect(id, version).check_time = check_time;
}

void Scrubber::MarkUnreadable(const CopyId& id) {
  if (const std::optional<uint64_t> version = FindVersion(id))
    HandleResult(id, *version, CheckResult::kUnreadable);
}

bool Scrubber::IsVerdictPending(const CopyId& id) {
  const auto entry = suspects_.find(id);
  return entry != suspects_.end() && entry->second.failure_count < kDamageFailureCount &&
         FindVersion(id) == entry->second.version;
}

size_t Scrubber::CountUnconfirmedLosses(const Holding& holding) {
  const HostId host = services_.options.host;
  return std::count_if(suspects_.lower_bound({holding.key, host}),
                       suspects_.upper_bound({holding.key, host, UINT64_MAX, UINT64_MAX}),
                       [&](const auto& entry) {
                         const CopyId& id = entry.first;
                         return IsVerdictPending(id) &&
                                holding.manifest->FindFlow(id.flow_id)->state == FlowState::kLost;
                       });
}

std::optional<Integrity> Scrubber::FindIntegrity(const CopyId& id) {
  if (!suspects_.contains(id) || !FindVersion(id)) return std::nullopt;
  return IsVerdictPending(id) ? Integrity::kSuspect : Integrity::kDamaged;
}

void Scrubber::VerifyFlows(CoflowKey key, const std::vector<StoredFlow>& flows,
                           std::function<void()> on_finished) {
  std::vector<Range> ranges;
  for (const StoredFlow& flow : flows) {
    // The flow can have been written again since its payload was collected.
    const CopyId id{key, services_.options.host, flow.id, flow.checksum};
    if (FindVersion(id)) ranges.push_back(MakeRange(id));
  }
  StartCheck(std::move(ranges), std::move(on_finished));
}

void Scrubber::CheckBlobs(CoflowKey key, std::function<void()> on_finished, size_t first_index) {
  std::vector<Range> ranges;
  size_t budget = kScrubBudget;
  if (!AddLastBytes(key, first_index, budget, ranges)) {
    return StartCheck(std::move(ranges), [=, this] { CheckBlobs(key, on_finished, first_index); });
  }
  ranges.empty() ? on_finished() : StartCheck(std::move(ranges), std::move(on_finished));
}

void Scrubber::HandleChange(const Holding& holding) {
  if (holding.NeedsCopies() && (holding.state == HoldingState::kOpen ||
                                holding.manifest->GetTotalSize() > kMaxLoggedFlowBytes)) {
    keys_with_blobs_.insert(holding.key);
  } else {
    keys_with_blobs_.erase(holding.key);
  }
}

void Scrubber::Poll() {
  if (tick_timer_.IsSet() || inventory_.GetUnreleasedCount() + copies_.GetCoflowCount() == 0)
    return;
  pass_start_time_ = services_.now + kScrubPassInterval;
  tick_timer_.Set(RoundUpToSecond(services_.now + kScrubTickInterval / 2));
}

std::optional<uint64_t> Scrubber::FindVersion(const CopyId& id) {
  if (id.receiver != services_.options.host)
    return copies_.FindIntegrity(id) ? std::optional(copies_.GetVersion(id)) : std::nullopt;
  const Holding* holding = inventory_.FindHolding(id.key);
  if (holding == nullptr || !holding->NeedsCopies()) return std::nullopt;
  const ManifestFlow* flow = holding->manifest->FindFlow(id.flow_id);
  if (flow == nullptr || flow->state == FlowState::kReleased ||
      flow->attempt.checksum != id.checksum)
    return std::nullopt;
  const uint64_t version = holding->storage.GetVersion(id.flow_id);
  const auto suspect = suspects_.find(id);
  const bool has_bytes = flow->state == FlowState::kStored ||
                         (suspect != suspects_.end() && suspect->second.version == version);
  return has_bytes ? std::optional(version) : std::nullopt;
}

Scrubber::Range Scrubber::MakeRange(const CopyId& id) {
  Range range{id};
  if (id.receiver == services_.options.host) {
    Holding& holding = *inventory_.FindHolding(id.key);
    PayloadSlicer slicer(1);
    range.version = holding.storage.GetVersion(id.flow_id);
    range.payload = holding.storage.GetPayload(*holding.manifest->FindFlow(id.flow_id), slicer);
  } else {
    range.version = copies_.GetVersion(id);
    range.payload = copies_.FindPayload(id);
  }
  range.end = range.payload->GetSize();
  return range;
}

void Scrubber::StartCheck(std::vector<Range> ranges, std::function<void()> on_finished) {
  const auto check = std::make_shared<Check>();
  check->ranges = std::move(ranges);
  // The driver has threads for each device, so this check does not wait behind a stalled one.
  check->device = -stall_count_;
  const auto read = std::make_shared<PayloadRead>();
  read->payload = check;
  read->size = check->GetSize();
  read->on_completion = [this] { finish_timer_.Set(services_.now); };
  checks_.push_back({check, read, std::move(on_finished)});
  services_.environment.StartPayloadRead(read);
}

void Scrubber::FinishChecks() {
  for (RunningCheck& running : std::exchange(checks_, {})) {
    if (!running.read->is_complete) {
      checks_.push_back(std::move(running));
      continue;
    }
    const Bytes results = running.read->bytes.value()->GetResidentBytes();
    for (size_t index = 0; index < results.size(); ++index) {
      Range& range = running.check->ranges[index];
      range.payload.reset();
      if (range.prefix) unfinished_range_ = std::make_shared<Range>(range);
      HandleResult(range.id, range.version, static_cast<CheckResult>(results[index]));
    }
    if (running.on_finished) running.on_finished();
  }
}

void Scrubber::HandleResult(const CopyId& id, uint64_t version, CheckResult result) {
  if (result == CheckResult::kInconclusive || FindVersion(id) != version) return;
  if (result == CheckResult::kIntact) {
    const auto suspect = suspects_.extract(id);
    if (suspect && suspect.mapped().version == version) on_verdict_(id, Integrity::kIntact);
    return;
  }
  const bool is_mismatch = result == CheckResult::kMismatch;
  Suspect& suspect = GetSuspect(id, version);
  const int previous_count = suspect.failure_count;
  // A read that has not returned is no evidence of damage, however often that happens.
  if (result == CheckResult::kStalled && previous_count > 0) return;
  const int count = std::clamp(previous_count + 1, is_mismatch ? kDamageFailureCount : 1, 16);
  suspect.failure_count = count;
  suspect.check_time =
      services_.now + std::min(kScrubTickInterval * (1 << count) / 4,
                               is_mismatch ? kMaxMismatchDelay : kMaxUnreadableDelay);
  if (previous_count == 0) on_damage_(id);
  if (previous_count < kDamageFailureCount)
    on_verdict_(id, count < kDamageFailureCount ? Integrity::kSuspect : Integrity::kDamaged);
}

void Scrubber::AbandonStalledChecks() {
  EraseCompleteReads(stalled_reads_);
  for (RunningCheck& running : std::exchange(checks_, {})) {
    const uint64_t block_count = running.check->block_count;
    // A check without a block is still waiting for a thread.
    if (std::exchange(running.block_count, block_count) != block_count || block_count == 0)
      running.stalled_tick_count = 0;
    if (running.read->is_complete || ++running.stalled_tick_count < kMaxStalledTickCount ||
        stalled_reads_.size() == kMaxStalledReadCount) {
      checks_.push_back(std::move(running));
      continue;
    }
    running.read->on_completion = nullptr;
    stalled_reads_.push_back(running.read);
    ++stall_count_;
    const Range& range = running.check->ranges.at(running.check->range_index);
    if (FindVersion(range.id) == range.version) {
      GetSuspect(range.id, range.version).stalled_reads.push_back(running.read);
      HandleResult(range.id, range.version, CheckResult::kStalled);
    }
    if (running.on_finished) running.on_finished();
  }
  std::optional<Error> failure;
  if (stalled_reads_.size() == kMaxStalledReadCount) {
    failure = MakeError(ErrorCode::kUnavailable,
                        "{} reads of stored flows have not returned: the disk is stalled",
                        kMaxStalledReadCount)
                  .value();
  }
  services_.environment.SetReadFailure(failure);
}

void Scrubber::AddDueSuspects(std::vector<Range>& ranges) {
  size_t budget = kScrubBudget;
  for (auto entry = suspects_.upper_bound(last_suspect_); entry != suspects_.end();
       entry = suspects_.upper_bound(last_suspect_)) {
    Suspect& suspect = entry->second;
    EraseCompleteReads(suspect.stalled_reads);
    const bool is_due = suspect.check_time <= services_.now;
    if (!SpendBudget(budget, is_due ? kBlobCheckCost : 1)) return;
    const CopyId id = last_suspect_ = entry->first;
    if (FindVersion(id) != suspect.version) {
      suspects_.erase(entry);
    } else if (is_due && suspect.stalled_reads.size() < suspect.max_read_count) {
      ranges.push_back(MakeRange(id));
    }
  }
  last_suspect_ = {};
}

bool Scrubber::AddLastBytes(CoflowKey key, size_t& index, size_t& budget,
                            std::vector<Range>& ranges) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || !holding->NeedsCopies() ||
      holding->manifest->GetTotalSize() <= kMaxLoggedFlowBytes)
    return true;
  const std::vector<ManifestFlow>& flows = holding->manifest->GetFlows();
  for (; index < flows.size(); ++index) {
    const ManifestFlow& flow = flows[index];
    const bool is_blob =
        flow.state == FlowState::kStored && flow.location.record_index == FlowLocation::kBlob;
    if (!SpendBudget(budget, is_blob ? kBlobCheckCost : 1)) return false;
    if (!is_blob) continue;
    ranges.emplace_back(MakeRange(MakeCopyId(key, services_.options.host, flow.attempt)))
        .is_last_byte = true;
  }
  return true;
}

void Scrubber::AddNextBlobs(std::vector<Range>& ranges) {
  const absl::btree_set<CopyId>& blobs = copies_.GetBlobs();
  size_t budget = kScrubBudget;
  auto copy = blobs.upper_bound(last_blob_copy_);
  for (; copy != blobs.end() && SpendBudget(budget, kBlobCheckCost); ++copy) {
    last_blob_copy_ = *copy;
    if (!suspects_.contains(*copy)) ranges.emplace_back(MakeRange(*copy)).is_last_byte = true;
  }
  if (copy == blobs.end()) last_blob_copy_ = {};

  budget = kScrubBudget;
  for (auto key = keys_with_blobs_.lower_bound(blob_cursor_.key); key != keys_with_blobs_.end();
       ++key) {
    if (blob_cursor_.key != *key) blob_cursor_ = {*key};
    if (!AddLastBytes(*key, blob_cursor_.index, budget, ranges)) return;
  }
  blob_cursor_ = {};
}

std::optional<CopyId> Scrubber::TakeNextId(size_t& budget) {
  if (flow_cursor_) {
    const auto& holdings = inventory_.GetHoldings();
    for (auto entry = holdings.lower_bound(flow_cursor_->key); entry != holdings.end(); ++entry) {
      if (flow_cursor_->key != entry->first) flow_cursor_ = {entry->first};
      const std::vector<ManifestFlow>& flows = entry->second->manifest->GetFlows();
      if (entry->second->NeedsCopies() && flow_cursor_->index < flows.size()) {
        return MakeCopyId(entry->first, services_.options.host,
                          flows[flow_cursor_->index++].attempt);
      }
      if (!SpendBudget(budget, 4)) return std::nullopt;
    }
    flow_cursor_.reset();
  }
  const std::optional<CopyId> id = copies_.FindNextCopy(last_copy_);
  last_copy_ = id.value_or(CopyId());
  if (!id) {
    flow_cursor_ = FlowCursor();
    DropPosition();
    pass_start_time_ = services_.now + kScrubPassInterval;
  }
  return id;
}

void Scrubber::AddNextChecksums(std::vector<Range>& ranges) {
  LogPosition();
  uint64_t byte_budget = kScrubTickBytes;
  const auto add_range = [&](const CopyId& id, std::shared_ptr<PayloadVerifier> prefix) {
    const uint64_t begin = prefix ? prefix->GetOffset() : 0;
    Range& range = ranges.emplace_back(MakeRange(id));
    range.end = std::min(range.end, begin + byte_budget);
    range.prefix = std::move(prefix);
    byte_budget -= range.end - begin;
  };
  if (const std::shared_ptr<Range> range = std::exchange(unfinished_range_, nullptr);
      range && FindVersion(range->id) &&
      (range->is_restored || FindVersion(range->id) == range->version) &&
      !suspects_.contains(range->id)) {
    add_range(range->id, range->prefix);
    ranges.back().is_restored = range->is_restored;
  }
  for (size_t budget = kScrubBudget; byte_budget > 0 && SpendBudget(budget, kChecksumCost);) {
    const std::optional<CopyId> id = TakeNextId(budget);
    if (!id) return;
    if (FindVersion(*id) && !suspects_.contains(*id)) add_range(*id, nullptr);
  }
}

void Scrubber::HandleTick() {
  if (inventory_.GetUnreleasedCount() + copies_.GetCoflowCount() == 0 && stalled_reads_.empty())
    return DropPosition();
  tick_timer_.Set(RoundUpToSecond(services_.now + kScrubTickInterval / 2));
  AbandonStalledChecks();
  if (!checks_.empty()) return;  // The disk is busy.
  std::vector<Range> ranges;
  AddDueSuspects(ranges);
  AddNextBlobs(ranges);
  if (services_.now >= pass_start_time_) AddNextChecksums(ranges);
  if (!ranges.empty()) StartCheck(std::move(ranges), nullptr);
}

}  // namespace coflow
