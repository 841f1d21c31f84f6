#include "core/retention/scrubber.h"

#include "base/error.h"
#include "base/xxh3.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

constexpr Duration kBlobCheckInterval = 1s;
constexpr size_t kMaxCheckedBlobCount = 256;  // In one interval.
constexpr uint64_t kScrubBlockBytes = 256 << 10;

bool ShouldScrub(const Holding& holding) {
  return holding.NeedsCopies() && holding.state >= HoldingState::kSealed;
}

Result<> VerifyStoredFlow(const StoredFlow& flow) {
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  const uint64_t size = flow.payload->GetSize();
  std::vector<std::byte> block;
  for (uint64_t offset = 0; offset < size; offset += block.size()) {
    block.resize(std::min(kScrubBlockBytes, size - offset));
    if (Result<> read = flow.payload->Read(offset, block); !read) return read;
    XXH3_64bits_update(&state, block.data(), block.size());
  }
  if (XXH3_64bits_digest(&state) == flow.checksum) return {};
  return MakeError(ErrorCode::kDataLoss, "flow {} does not match its checksum", flow.id);
}

}  // namespace

// A payload with one byte for each flow, which is 1 if that flow is damaged. Reading it performs
// the checks, so they run wherever the driver reads payloads.
class Scrubber::DamageReport final : public Payload {
 public:
  DamageReport(std::vector<StoredFlow> flows, Depth depth)
      : flows_(std::move(flows)), depth_(depth) {}

  [[nodiscard]] FlowId GetFlowId(size_t index) const { return flows_[index].id; }
  [[nodiscard]] uint64_t GetSize() const override { return flows_.size(); }
  [[nodiscard]] bool IsOnDisk() const override { return true; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    for (std::byte& is_damaged : destination) {
      const StoredFlow& flow = flows_.at(offset++);
      std::array<std::byte, 1> last_byte{};
      const Result<> result = depth_ == Depth::kChecksum
                                  ? VerifyStoredFlow(flow)
                                  : flow.payload->Read(flow.payload->GetSize() - 1, last_byte);
      // Another error, such as a lack of descriptors, says nothing about the flow.
      is_damaged = static_cast<std::byte>(!result && result.error().code == ErrorCode::kDataLoss);
    }
    return {};
  }

 private:
  std::vector<StoredFlow> flows_;
  Depth depth_;
};

Scrubber::Scrubber(NodeServices& services, Inventory& inventory, DamageHandler on_damage)
    : services_(services),
      inventory_(inventory),
      on_damage_(std::move(on_damage)),
      finish_timer_(services.timers, [this] { FinishChecks(); }),
      blob_timer_(services.timers, [this] { CheckNextBlobs(); }) {}

void Scrubber::VerifyFlows(CoflowKey key, std::vector<StoredFlow> flows,
                           std::function<void()> on_finished) {
  StartCheck(key, std::move(flows), Depth::kChecksum, std::move(on_finished));
}

void Scrubber::HandleChange(const Holding& holding) {
  if (!ShouldScrub(holding) || holding.manifest->GetTotalSize() <= kMaxLoggedFlowBytes) {
    keys_with_blobs_.erase(holding.key);
  } else if (keys_with_blobs_.insert(holding.key).second && !blob_timer_.IsSet()) {
    blob_timer_.Set(services_.now);
  }
  if (keys_with_blobs_.empty()) blob_timer_.Stop();
}

void Scrubber::StartCheck(CoflowKey key, std::vector<StoredFlow> flows, Depth depth,
                          std::function<void()> on_finished) {
  const auto report = std::make_shared<const DamageReport>(std::move(flows), depth);
  const auto read = std::make_shared<PayloadRead>();
  read->payload = report;
  read->size = report->GetSize();
  read->on_completion = [this] { finish_timer_.Set(services_.now); };
  checks_.push_back({key, report, read, std::move(on_finished)});
  services_.environment.StartPayloadRead(read);
}

void Scrubber::FinishChecks() {
  for (Check& check : std::exchange(checks_, {})) {
    if (!check.read->is_complete) {
      checks_.push_back(std::move(check));
      continue;
    }
    const Bytes results = check.read->bytes.value()->GetResidentBytes();
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index] != std::byte{0}) MarkDamaged(check.key, check.report->GetFlowId(index));
    }
    if (check.on_finished) check.on_finished();
  }
}

void Scrubber::MarkDamaged(CoflowKey key, FlowId flow_id) {
  Holding* holding = inventory_.FindHolding(key);
  if (holding == nullptr || !ShouldScrub(*holding)) return;
  const ManifestFlow* flow = holding->manifest->FindFlow(flow_id);
  if (flow == nullptr || flow->state != FlowState::kStored ||
      flow->holder == services_.options.host) {
    return;
  }
  services_.environment.LogWarning(fmt::format(
      "stored flow {} of coflow {} is missing or damaged; requesting the copy on host {}", flow_id,
      holding->spec.id, flow->holder));
  holding->manifest->SetFlowState(*flow, FlowState::kMissing);
  on_damage_(*holding, *flow);
}

void Scrubber::CheckNextBlobs() {
  blob_timer_.Set(RoundUpToSecond(services_.now + kBlobCheckInterval / 2));
  if (!checks_.empty()) return;  // The disk is busy.
  size_t visited_count = 0;
  size_t blob_count = 0;
  const auto has_budget = [&] {
    return visited_count < 16 * kSliceSize && blob_count < kMaxCheckedBlobCount;
  };
  for (auto key = keys_with_blobs_.lower_bound(next_key_); key != keys_with_blobs_.end(); ++key) {
    if (std::exchange(next_key_, *key) != *key) next_flow_index_ = 0;
    Holding* holding = inventory_.FindHolding(*key);
    if (holding == nullptr || !ShouldScrub(*holding)) continue;
    const std::vector<ManifestFlow>& flows = holding->manifest->GetFlows();
    std::vector<StoredFlow> blobs;
    PayloadSlicer slicer(1);
    for (; next_flow_index_ < flows.size() && has_budget(); ++next_flow_index_, ++visited_count) {
      const ManifestFlow& flow = flows[next_flow_index_];
      if (flow.state != FlowState::kStored || flow.location.record_index != FlowLocation::kBlob)
        continue;
      blobs.push_back(
          {flow.attempt.flow_id, flow.attempt.checksum, holding->storage.GetPayload(flow, slicer)});
      ++blob_count;
    }
    if (!blobs.empty()) StartCheck(*key, std::move(blobs), Depth::kLastByte, nullptr);
    if (!has_budget()) return;
  }
  next_key_ = 0;
  next_flow_index_ = 0;
}

}  // namespace coflow
