#include "harness/content.h"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/xxh3.h"
#include "harness/random.h"

namespace coflow {
namespace {

const std::byte* shared_pattern = nullptr;

// Two periods, so that a window of up to one period is contiguous at any phase.
const std::byte* GetPattern() {
  static const std::byte* const pattern = []() -> const std::byte* {
    if (shared_pattern != nullptr) return shared_pattern;
    auto* bytes = new std::byte[2 * kContentPeriod];
    std::mt19937_64 engine(kContentPeriod);
    for (uint64_t offset = 0; offset < kContentPeriod; offset += sizeof(uint64_t)) {
      const uint64_t word = engine();
      std::memcpy(bytes + offset, &word, sizeof word);
    }
    std::memcpy(bytes + kContentPeriod, bytes, kContentPeriod);
    return bytes;
  }();
  return pattern;
}

class ContentPayload final : public Payload {
 public:
  ContentPayload(FlowContent content, bool is_on_disk)
      : content_(content), is_on_disk_(is_on_disk) {}

  [[nodiscard]] uint64_t GetSize() const override { return content_.size; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    if (offset > content_.size || destination.size() > content_.size - offset) {
      return MakeError(ErrorCode::kDataLoss, "expected {} bytes, but the payload has {}",
                       offset + destination.size(), content_.size);
    }
    for (uint64_t done = 0; done < destination.size(); done += kContentPeriod) {
      std::memcpy(destination.data() + done, content_.GetChunk(offset + done).data(),
                  std::min(kContentPeriod, destination.size() - done));
    }
    return {};
  }
  [[nodiscard]] Bytes GetResidentBytes() const override {
    return content_.size <= kContentPeriod ? content_.GetChunk() : Bytes{};
  }
  [[nodiscard]] bool IsOnDisk() const override { return is_on_disk_; }

 private:
  FlowContent content_;
  bool is_on_disk_;
};

bool MatchesFlow(const FlowContent& content, const StoredFlow& flow) {
  if (flow.payload == nullptr) return content.size == 0;
  return content.MatchesPayload(*flow.payload);
}

}  // namespace

Bytes GetContentPattern() { return {GetPattern(), 2 * kContentPeriod}; }

void SetContentPattern(Bytes pattern) { shared_pattern = pattern.data(); }

FlowContent FlowContent::Select(uint64_t seed, CoflowIndex coflow, FlowId flow_id, uint64_t size) {
  return {.phase = HashValues(seed, coflow, flow_id) % kContentPeriod, .size = size};
}

Bytes FlowContent::GetChunk(uint64_t offset) const {
  return {GetPattern() + (phase + offset) % kContentPeriod,
          std::min(kContentPeriod, size - offset)};
}

bool FlowContent::MatchesBytes(uint64_t offset, Bytes bytes) const {
  if (offset > size || bytes.size() > size - offset) return false;
  for (uint64_t done = 0; done < bytes.size(); done += kContentPeriod) {
    const uint64_t count = std::min(kContentPeriod, bytes.size() - done);
    if (std::memcmp(bytes.data() + done, GetChunk(offset + done).data(), count) != 0) return false;
  }
  return true;
}

bool FlowContent::MatchesPayload(const Payload& payload) const {
  if (payload.GetSize() != size) return false;
  if (const Bytes bytes = payload.GetResidentBytes(); bytes.size() == size) {
    return MatchesBytes(0, bytes);
  }
  std::vector<std::byte> buffer(std::min<uint64_t>(size, 256 << 10));
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    const auto chunk = std::span(buffer).first(std::min(buffer.size(), size - offset));
    if (!payload.Read(offset, chunk) || !MatchesBytes(offset, chunk)) return false;
  }
  return true;
}

uint64_t FlowContent::ComputeChecksum() const {
  if (size <= kContentPeriod) return coflow::ComputeChecksum(GetChunk());
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_64bits_reset(&state);
  for (uint64_t offset = 0; offset < size; offset += kContentPeriod) {
    const Bytes chunk = GetChunk(offset);
    XXH3_64bits_update(&state, chunk.data(), chunk.size());
  }
  return XXH3_64bits_digest(&state);
}

PayloadRef FlowContent::MakePayload(bool is_on_disk) const {
  return std::make_shared<ContentPayload>(*this, is_on_disk);
}

Buffer FlowContent::MakeBuffer() const {
  if (size <= kContentPeriod) return Buffer::Borrow(GetChunk(), nullptr);
  std::vector<std::byte> bytes(size);
  std::ignore = MakePayload()->Read(0, bytes);
  return bytes;
}

Result<> FlowContent::WriteFile(const std::filesystem::path& path) const {
  std::ofstream file(path, std::ios::binary);
  for (uint64_t offset = 0; offset < size && file; offset += kContentPeriod) {
    const Bytes chunk = GetChunk(offset);
    file.write(reinterpret_cast<const char*>(chunk.data()), std::ssize(chunk));
  }
  if (file.flush()) return {};
  return MakeError(ErrorCode::kResourceExhausted, "cannot write {} bytes to {}: {}", size,
                   path.string(), std::strerror(errno));
}

ReadSummary VerifyRead(const Trace& trace, uint64_t seed, CoflowIndex coflow, HostId receiver,
                       const FlowData& reply) {
  const auto expected_flows = trace.GetFlows(coflow);
  std::vector<bool> is_delivered(expected_flows.size());
  ReadSummary summary{.status = reply.status};
  for (const StoredFlow& flow : reply.flows) {
    if (flow.id >= expected_flows.size() || expected_flows[flow.id].receiver != receiver ||
        !MatchesFlow(FlowContent::Select(seed, coflow, flow.id, expected_flows[flow.id].bytes),
                     flow)) {
      summary.has_wrong_bytes = true;
    } else if (is_delivered[flow.id]) {
      summary.has_duplicate = true;
    } else {
      is_delivered[flow.id] = true;
      ++summary.verified_count;
    }
  }
  summary.has_all_flows =
      summary.verified_count == std::ranges::count(expected_flows, receiver, &TraceFlow::receiver);
  return summary;
}

}  // namespace coflow
