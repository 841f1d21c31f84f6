#include "core/retention/scrubber.h"

#include "base/xxh3.h"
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
constexpr uint64_t kScrubBlockBytes = 256 << 10;

bool ShouldScrub(const Holding& holding) {
  return holding.NeedsCopies() && holding.state >= HoldingState::kSealed;
}

bool SpendBudget(size_t& budget, size_t cost) {
  budget -= std::min(budget, cost);
  return budget > 0;
}

std::shared_ptr<XXH3_state_t> CreateHash() {
  auto hash = std::make_shared<XXH3_state_t>();
  XXH3_64bits_reset(hash.get());
  return hash;
}

}  // namespace

// Bytes of one flow to be read.
struct Scrubber::Range {
  // The last byte of `source`.
  static Range MakeLastByte(const CopyId& id, PayloadRef source) {
    const uint64_t size = source->GetSize();
    return {id, std::move(source), size - 1, size, false};
  }

  // Returns false if the flow is damaged. It can block.
  bool Verify(std::vector<std::byte>& block) {
    if (has_checksum && !hash) hash = CreateHash();
    for (; begin < end; begin += block.size()) {
      block.resize(std::min(kScrubBlockBytes, end - begin));
      const Result<> read =
          has_checksum ? payload->ReadFromDevice(begin, block) : payload->Read(begin, block);
      if (!read) {
        has_checksum = false;
        // Another error, such as a lack of descriptors, says nothing about the flow.
        return read.error().code != ErrorCode::kDataLoss;
      }
      if (has_checksum) XXH3_64bits_update(hash.get(), block.data(), block.size());
    }
    if (!has_checksum || end < payload->GetSize()) return true;
    has_checksum = false;
    return XXH3_64bits_digest(std::exchange(hash, nullptr).get()) == id.checksum;
  }

  CopyId id;
  PayloadRef payload;
  uint64_t begin = 0;
  uint64_t end = 0;
  bool has_checksum = true;            // The checksum is yet to be compared.
  std::shared_ptr<XXH3_state_t> hash;  // Of the bytes before `begin`.
};

// A payload with one byte for each range, which is 1 if that flow is damaged. Reading it performs
// the checks, so they run wherever the driver reads payloads.
class Scrubber::Check final : public Payload {
 public:
  [[nodiscard]] uint64_t GetSize() const override { return ranges.size(); }
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    std::vector<std::byte> block;
    for (std::byte& is_damaged : destination) {
      is_damaged = static_cast<std::byte>(!ranges.at(offset++).Verify(block));
    }
    return {};
  }

  mutable std::vector<Range> ranges;  // Belongs to the reading thread until the read is complete.
};

Scrubber::Scrubber(NodeServices& services, Inventory& inventory, CopyStore& copies,
                   DamageHandler on_damage)
    : services_(services),
      inventory_(inventory),
      copies_(copies),
      on_damage_(std::move(on_damage)),
      finish_timer_(services.timers, [this] { FinishChecks(); }),
      tick_timer_(services.timers, [this] { HandleTick(); }) {}

void Scrubber::VerifyFlows(CoflowKey key, std::vector<StoredFlow> flows,
                           std::function<void()> on_finished) {
  std::vector<Range> ranges;
  for (StoredFlow& flow : flows) {
    const uint64_t size = flow.payload->GetSize();
    ranges.push_back(
        {{key, services_.options.host, flow.id, flow.checksum}, std::move(flow.payload), 0, size});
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
  if (ShouldScrub(holding) && holding.manifest->GetTotalSize() > kMaxLoggedFlowBytes) {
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

PayloadRef Scrubber::FindPayload(const CopyId& id) {
  if (id.receiver != services_.options.host) return copies_.FindPayload(id);
  Holding* holding = inventory_.FindHolding(id.key);
  if (holding == nullptr || !ShouldScrub(*holding)) return nullptr;
  const ManifestFlow* flow = holding->manifest->FindFlow(id.flow_id);
  if (flow == nullptr || flow->state != FlowState::kStored || flow->attempt.checksum != id.checksum)
    return nullptr;
  PayloadSlicer slicer(1);
  return holding->storage.GetPayload(*flow, slicer);
}

void Scrubber::StartCheck(std::vector<Range> ranges, std::function<void()> on_finished) {
  const auto check = std::make_shared<Check>();
  check->ranges = std::move(ranges);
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
      if (range.has_checksum) unfinished_range_ = std::make_shared<Range>(range);
      if (results[index] != std::byte{0} && FindPayload(range.id)) on_damage_(range.id);
    }
    if (running.on_finished) running.on_finished();
  }
}

bool Scrubber::AddLastBytes(CoflowKey key, size_t& index, size_t& budget,
                            std::vector<Range>& ranges) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || !ShouldScrub(*holding) ||
      holding->manifest->GetTotalSize() <= kMaxLoggedFlowBytes)
    return true;
  const std::vector<ManifestFlow>& flows = holding->manifest->GetFlows();
  PayloadSlicer slicer(1);
  for (; index < flows.size(); ++index) {
    const ManifestFlow& flow = flows[index];
    const bool is_blob =
        flow.state == FlowState::kStored && flow.location.record_index == FlowLocation::kBlob;
    if (!SpendBudget(budget, is_blob ? kBlobCheckCost : 1)) return false;
    if (!is_blob) continue;
    ranges.push_back(Range::MakeLastByte(MakeCopyId(key, services_.options.host, flow.attempt),
                                         holding->storage.GetPayload(flow, slicer)));
  }
  return true;
}

void Scrubber::AddNextBlobs(std::vector<Range>& ranges) {
  const absl::btree_set<CopyId>& blobs = copies_.GetBlobs();
  size_t budget = kScrubBudget;
  auto copy = blobs.upper_bound(last_blob_copy_);
  for (; copy != blobs.end() && SpendBudget(budget, kBlobCheckCost); ++copy) {
    last_blob_copy_ = *copy;
    ranges.push_back(Range::MakeLastByte(*copy, copies_.FindPayload(*copy)));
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
      if (ShouldScrub(*entry->second) && flow_cursor_->index < flows.size()) {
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
    pass_start_time_ = services_.now + kScrubPassInterval;
  }
  return id;
}

void Scrubber::AddNextChecksums(std::vector<Range>& ranges) {
  uint64_t byte_budget = kScrubTickBytes;
  const auto add_range = [&](Range range) {
    range.payload = FindPayload(range.id);
    if (!range.payload) return;
    range.end = std::min(range.payload->GetSize(), range.begin + byte_budget);
    byte_budget -= range.end - range.begin;
    ranges.push_back(std::move(range));
  };
  if (unfinished_range_) add_range(*std::exchange(unfinished_range_, nullptr));
  for (size_t budget = kScrubBudget; byte_budget > 0 && SpendBudget(budget, kChecksumCost);) {
    const std::optional<CopyId> id = TakeNextId(budget);
    if (!id) return;
    add_range({*id});
  }
}

void Scrubber::HandleTick() {
  if (inventory_.GetUnreleasedCount() + copies_.GetCoflowCount() == 0) return;
  tick_timer_.Set(RoundUpToSecond(services_.now + kScrubTickInterval / 2));
  if (!checks_.empty()) return;  // The disk is busy.
  std::vector<Range> ranges;
  AddNextBlobs(ranges);
  if (services_.now >= pass_start_time_) AddNextChecksums(ranges);
  if (!ranges.empty()) StartCheck(std::move(ranges), nullptr);
}

}  // namespace coflow
