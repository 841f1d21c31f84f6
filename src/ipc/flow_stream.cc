#include "ipc/flow_stream.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <optional>

#include "ipc/parallel_checksum.h"
#include "ipc/payloads.h"
#include "ipc/verified_mapping.h"

namespace coflow::ipc {
namespace {

constexpr size_t kFrameTargetBytes = 192 << 10;
constexpr uint64_t kMinCheckedChunkBytes = 256 << 10;
// Of all the Reads of the process together.
constexpr uint64_t kMemoryCheckIntervalBytes = 16 << 20;
// An upper bound on the Payload of a flow, with its share of that of the frame.
constexpr uint64_t kFlowObjectBytes = 256;

// An estimate takes longer than a small Read. Returns nothing if a recent one leaves ample memory
// for `size` more bytes.
std::optional<uint64_t> EstimateMemoryIfDue(uint64_t size) {
  constexpr Duration kEstimateLifetime = std::chrono::milliseconds(100);
  static std::atomic<Time> expiry = Time::min();
  static std::atomic<uint64_t> unchecked_size = 0;
  const Time now = Clock::now();
  if ((unchecked_size += size) < kMemoryCheckIntervalBytes && now < expiry.load())
    return std::nullopt;
  unchecked_size = 0;
  const uint64_t available_size = EstimateAvailableMemory();
  const bool is_ample = available_size >= size + 4 * kMemoryCheckIntervalBytes;
  expiry = is_ample ? now + kEstimateLifetime : Time::min();
  return available_size;
}

// `available_size` is a current estimate, which does not count the freed heap.
std::optional<MemoryReservation> ReserveAvailableHeap(uint64_t size, uint64_t available_size) {
  const uint64_t required_size = size + GetHeapMargin();
  if (required_size > available_size && !HasPhysicalMemory(required_size)) return std::nullopt;
  return ReserveHeap(size);
}

// A copy also needs page tables, which a cgroup counts, and the verification needs buffers.
uint64_t AddCopyOverhead(uint64_t size) {
  constexpr uint64_t kBufferBytes = 4 << 20;
  constexpr uint64_t kCopiedBytesPerPageTableByte = 128;
  return size + size / kCopiedBytesPerPageTableByte + kBufferBytes;
}

// Returns a read-only descriptor if the payload has a file to itself. A file that holds anything
// else, such as a log segment, must never reach a client.
Descriptor ReopenOwnFile(const Payload& payload) {
  const auto region = payload.GetFileRegion();
  if (!region || region->descriptor < 0 || region->offset != 0) return Descriptor();
  const auto status = GetFileStatus(region->descriptor);
  if (!status || status->size != payload.GetSize()) return Descriptor();
  const std::string path = fmt::format("/proc/self/fd/{}", region->descriptor);
  return Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

}  // namespace

bool FlowStreamWriter::WriteNext(FrameWriter& writer) {
  if (flow_index_ < data_.flows.size() && !TryWriteFile(writer)) {
    if (auto written = WriteChunks(writer); !written) {
      WriteReply(writer, request_id_,
                 MakeError(written.error().code, "flow {}: {}", data_.flows[flow_index_].id,
                           written.error().message)
                     .value());
      return true;
    }
  }
  if (flow_index_ < data_.flows.size()) return false;
  WriteReply(writer, request_id_, FlowData{data_.status, {}, data_.missing_flows});
  return true;
}

bool FlowStreamWriter::MayNeedDisk() const {
  constexpr size_t kMaxCheckedFlowCount = 2048;
  if (data_.flows.size() > kMaxCheckedFlowCount) return true;
  return std::ranges::any_of(data_.flows, [](const StoredFlow& flow) {
    const Payload* payload = flow.payload.get();
    return payload != nullptr && payload->GetSize() > 0 && payload->GetResidentBytes().empty() &&
           !payload->FindCachedCopy();
  });
}

bool FlowStreamWriter::TryWriteFile(FrameWriter& writer) {
  StoredFlow& flow = data_.flows[flow_index_];
  if (flow_offset_ != 0 || !flow.payload || flow.payload->GetSize() <= kMaxInlineBytes)
    return false;
  Descriptor file = ReopenOwnFile(*flow.payload);
  if (!file.IsOpen()) return false;
  const uint64_t size = flow.payload->GetSize();
  const int descriptor = file.Get();
  writer.BeginFrame(FrameType::kFlowFile, descriptor,
                    MakeFilePayload(MakeSourceFile({std::move(file)}), 0, size))(
      request_id_, flow.id, Fixed64{flow.checksum}, size);
  writer.EndFrame();
  flow.payload = nullptr;
  ++flow_index_;
  return true;
}

Result<> FlowStreamWriter::WriteChunks(FrameWriter& writer) {
  Encoder encoder = writer.BeginFrame(FrameType::kFlowChunks);
  encoder(request_id_);
  for (bool is_first = true; flow_index_ < data_.flows.size(); is_first = false) {
    StoredFlow& flow = data_.flows[flow_index_];
    const uint64_t size = flow.payload ? flow.payload->GetSize() : 0;
    if (!is_first && writer.GetBodySize() + size > kFrameTargetBytes) break;
    const uint64_t chunk_size = std::min<uint64_t>(size - flow_offset_, kMaxInlineBytes);
    encoder(flow.id, Fixed64{flow.checksum}, size, chunk_size);
    if (auto appended = writer.AppendPayload(flow.payload, flow_offset_, chunk_size); !appended) {
      writer.AbortFrame();
      return appended;
    }
    flow_offset_ += chunk_size;
    if (flow_offset_ < size) break;
    flow.payload = nullptr;
    flow_offset_ = 0;
    ++flow_index_;
  }
  writer.EndFrame();
  return {};
}

Result<MemoryReservation> ReserveObjectBytes(uint64_t size) {
  static std::atomic<uint64_t> unchecked_size = 0;
  if ((unchecked_size += size) < kMinCheckedChunkBytes) return {};
  const std::optional<uint64_t> available_size =
      EstimateMemoryIfDue(std::max(size, unchecked_size.exchange(0)));
  if (!available_size) return {};
  if (auto reservation = ReserveAvailableHeap(size, *available_size))
    return std::move(*reservation);
  unchecked_size = kMinCheckedChunkBytes;  // So that repetitions do not use up the margin.
  return MakeError(
      ErrorCode::kResourceExhausted,
      "the objects of the flows need {} more bytes, and the job has {} bytes of memory "
      "available; pass flow_ids (--only) to read fewer",
      size + GetHeapMargin(), *available_size);
}

uint64_t FlowAssembler::PeekRequestId(const Frame& frame) {
  uint64_t request_id = 0;
  Decoder{frame.body}(request_id);
  return request_id;
}

Result<> FlowAssembler::HandleFrame(Frame& frame) {
  Result<> handled = CatchAllocationFailure([&]() -> Result<> {
    if (frame.is_truncated) return tl::unexpected(MakeOutOfMemoryError());
    return frame.type == FrameType::kFlowFile ? HandleFile(frame) : HandleChunks(frame);
  });
  if (handled || handled.error().code != ErrorCode::kResourceExhausted) return handled;
  Fail(std::move(handled.error()));
  return {};
}

// The total size is unknown until the last frame, so the margin covers the next interval, and the
// frames that are still to be received and dropped. Small Reads are checked together.
void FlowAssembler::ChargeChunkBytes(uint64_t size) {
  static std::atomic<uint64_t> small_read_bytes = 0;  // Since the last check.
  chunk_bytes_ += size;
  if (error_) return;
  if (chunk_bytes_ < kMinCheckedChunkBytes) {
    if ((small_read_bytes += size) < kMinCheckedChunkBytes) return;
    size = small_read_bytes.exchange(0);
  }
  const std::optional<uint64_t> available_size = EstimateMemoryIfDue(size);
  if (!available_size) return;
  memory_limit_ = std::min(memory_limit_, chunk_bytes_ + std::min(*available_size, UINT64_MAX / 2));
  const uint64_t margin =
      std::max(GetHeapMargin(), 2 * std::min(chunk_bytes_, kMemoryCheckIntervalBytes));
  if (chunk_bytes_ + margin <= memory_limit_) return;
  if (chunk_bytes_ < kMinCheckedChunkBytes && ReserveAvailableHeap(chunk_bytes_, *available_size))
    return;
  small_read_bytes = kMinCheckedChunkBytes;  // So that repetitions do not use up the margin.
  Fail(MakeError(ErrorCode::kResourceExhausted,
                 "the flows of up to 1 MiB have at least {} bytes, and the job has {} bytes of "
                 "memory available; pass flow_ids (--only) to read fewer",
                 chunk_bytes_, memory_limit_)
           .value());
}

Result<> FlowAssembler::HandleChunks(Frame& frame) {
  ChargeChunkBytes(frame.body.size());
  if (!frame.owner && !error_) {
    auto copy = MemoryPayload::Copy(frame.body);
    frame.body = copy->GetResidentBytes();
    frame.owner = std::move(copy);
  }
  Decoder decoder(frame.body);
  uint64_t request_id = 0;
  decoder(request_id);
  while (decoder.GetRemainingSize() > 0) {
    StoredFlow flow;
    uint64_t size = 0;
    Bytes chunk;
    decoder(flow.id, Fixed64{flow.checksum}, size, chunk);
    decoder.Require(size <= kMaxFlowBytes && chunk.size() <= size);
    if (!decoder.IsValid() || error_) continue;
    if (unfilled_bytes_.empty() && chunk.size() == size) {
      flow.payload = BorrowBytes(chunk, frame.owner);
      AddFlow(std::move(flow), ComputeChecksum(chunk));
      continue;
    }
    if (unfilled_bytes_.empty()) {
      const std::shared_ptr<void> memory = AllocatePages(size);
      if (!memory) {
        RecordError(flow.id, MakeSystemError(ENOMEM, "cannot allocate its buffer").value());
        continue;
      }
      unfilled_bytes_ = {static_cast<std::byte*>(memory.get()), size};
      partial_flow_ = {flow.id, flow.checksum, BorrowBytes(unfilled_bytes_, memory)};
    }
    decoder.Require(flow.id == partial_flow_.id && chunk.size() <= unfilled_bytes_.size());
    if (!decoder.IsValid()) break;
    CopyBytes(chunk, unfilled_bytes_.data());
    unfilled_bytes_ = unfilled_bytes_.subspan(chunk.size());
    if (unfilled_bytes_.empty()) large_flows_.push_back({std::exchange(partial_flow_, {})});
  }
  return FinishDecoding(frame, FrameType::kFlowChunks, decoder);
}

Result<> FlowAssembler::HandleFile(Frame& frame) {
  Decoder decoder(frame.body);
  uint64_t request_id = 0;
  uint64_t size = 0;
  StoredFlow flow;
  decoder(request_id, flow.id, Fixed64{flow.checksum}, size);
  decoder.Require(size > 0 && frame.descriptor.has_value());
  auto valid = FinishDecoding(frame, FrameType::kFlowFile, decoder);
  if (!valid || !frame.descriptor || error_) return valid;

  const int file = frame.descriptor->Get();
  const auto payload = [&]() -> Result<PayloadRef> {
    if (file < 0) return MakeSystemError(EMFILE, "cannot receive its descriptor");
    const uint64_t actual_size =
        GetFileStatus(file, StatusSource::kKernelCache).value_or(FileStatus{}).size;
    if (actual_size >= size) return mapper_.MapFlow(file, size);
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, found {}", size, actual_size);
  }();
  if (payload) {
    flow.payload = *payload;
    large_flows_.push_back({std::move(flow), /*is_file_mapping=*/true});
  } else {
    RecordError(flow.id, payload.error());
  }
  return {};
}

void FlowAssembler::AddFlow(StoredFlow flow, const Result<uint64_t>& actual_checksum) {
  if (!actual_checksum) return RecordError(flow.id, actual_checksum.error());
  if (*actual_checksum != flow.checksum) {
    RecordError(flow.id, MakeError(ErrorCode::kDataLoss, "expected checksum {:016x}, got {:016x}",
                                   flow.checksum, *actual_checksum)
                             .value());
  }
  const uint64_t growth = flows_.size() == flows_.capacity() ? 2 * flows_.size() : 0;
  auto reservation = ReserveObjectBytes(kFlowObjectBytes + growth * sizeof(StoredFlow));
  if (!reservation) return Fail(std::move(reservation.error()));
  flows_.push_back(std::move(flow));
}

void FlowAssembler::VerifyLargeFlow(StoredFlow flow, bool is_file_mapping,
                                    const std::stop_token& stop) {
  if (is_file_mapping && keeps_mappings_) {
    const Result<uint64_t> checksum = AttachBlockChecksums(flow.payload, stop);
    return AddFlow(std::move(flow), checksum);
  }
  const PayloadRef mapping = flow.payload;
  MutableBytes copy;
  if (is_file_mapping) {
    const std::shared_ptr<void> memory = AllocatePages(mapping->GetSize());
    if (!memory)
      return RecordError(flow.id, MakeSystemError(ENOMEM, "cannot allocate its buffer").value());
    copy = {static_cast<std::byte*>(memory.get()), mapping->GetSize()};
    flow.payload = BorrowBytes(copy, memory);
  }
  const Bytes bytes = mapping->GetResidentBytes();
  AddFlow(std::move(flow),
          ComputeMappingChecksum(bytes, copy, stop, [&](uint64_t offset, Bytes block) {
            if (is_file_mapping) UnmapFilePages(bytes, offset, block.size());
          }));
}

Result<std::vector<StoredFlow>> FlowAssembler::TakeFlows(const std::stop_token& stop) {
  return CatchAllocationFailure([&] { return VerifyFlows(stop); });
}

Result<std::vector<StoredFlow>> FlowAssembler::VerifyFlows(const std::stop_token& stop) {
  if (error_) return tl::unexpected(*error_);
  uint64_t copy_size = 0;
  for (const auto& [flow, is_file_mapping] : large_flows_) {
    if (is_file_mapping && !keeps_mappings_) copy_size += flow.payload->GetSize();
  }
  if (const auto limit = copy_size == 0 ? std::nullopt : EstimateMemoryIfDue(copy_size);
      limit && AddCopyOverhead(copy_size) > *limit) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "the flows have {} bytes, and the job has {} bytes of memory available; pass "
                     "flow_ids to read fewer, or set use_readers",
                     copy_size, *limit);
  }
  for (auto& [flow, is_file_mapping] : std::exchange(large_flows_, {})) {
    if (!error_) VerifyLargeFlow(std::move(flow), is_file_mapping, stop);
  }
  if (!unfilled_bytes_.empty()) {
    RecordError(
        partial_flow_.id,
        MakeError(ErrorCode::kDataLoss, "{} bytes did not arrive", unfilled_bytes_.size()).value());
  }
  if (error_) return tl::unexpected(*error_);
  std::ranges::sort(flows_, {}, &StoredFlow::id);
  return std::move(flows_);
}

void FlowAssembler::RecordError(FlowId flow_id, const Error& error) {
  Fail(MakeError(error.code, "flow {}: {}", flow_id, error.message).value());
}

void FlowAssembler::Fail(Error error) {
  if (!error_) error_ = std::move(error);
  flows_ = std::vector<StoredFlow>();
  large_flows_.clear();
}

}  // namespace coflow::ipc
