// The encoding of the messages of base/gather_requests.h. Their payloads travel inside the frame.
#pragma once

#include <bit>

#include "base/gather_requests.h"
#include "ipc/framing.h"
#include "ipc/payloads.h"

namespace coflow::ipc {

// Encodes the body of `writer`'s current frame.
struct FrameEncoder : Encoder {
  // `payload` must be resident, so that appending it cannot fail.
  void SerializePayload(const PayloadRef& payload) {
    (*this)(payload->GetSize());
    writer.AppendPayload(payload, 0, payload->GetSize());
  }

  FrameWriter& writer;
};

struct FrameDecoder : Decoder {
  explicit FrameDecoder(const Frame& input) : Decoder(input.body), frame(input) {}

  // Returns a payload that outlives the frame. `bytes` are part of the frame's body.
  [[nodiscard]] PayloadRef RetainBytes(Bytes bytes) const {
    return frame.owner ? BorrowBytes(bytes, frame.owner) : MemoryPayload::Copy(bytes);
  }
  void SerializePayload(PayloadRef& payload) {
    Bytes bytes;
    (*this)(bytes);
    payload = frame.owner ? RetainBytes(bytes) : CopyPayload(bytes);
  }

  const Frame& frame;
};

// A count of at most `max_count`, then each element.
template <typename Codec, typename List, typename SerializeElement>
void SerializeList(Codec& codec, List& list, size_t max_count, SerializeElement serialize_element) {
  uint64_t count = list.size();
  codec(count);
  codec.Require(count <= max_count);
  if constexpr (Codec::kIsDecoder) {
    while (list.size() < count && codec.IsValid()) serialize_element(list.emplace_back());
  } else {
    for (auto& element : list) serialize_element(element);
  }
}

// Whether a message has the fields that 0.7.0 added. An older peer refuses them, so the encoder
// writes them only if `is_needed`.
template <typename Codec>
bool HasTrailingFields(const Codec& codec, bool is_needed) {
  if constexpr (Codec::kIsDecoder) return codec.GetRemainingSize() > 0;
  return is_needed;
}

template <typename Codec>
void SerializeBody(Codec& codec, Error& error) {
  codec(error.code, error.message);
  codec.Require(IsValid(error.code));
}

template <typename Codec>
void SerializeResult(Codec& codec, uint64_t& checksum, Result<PayloadRef>& result) {
  bool has_payload = result.has_value();
  codec(has_payload);
  if (has_payload) {
    codec(Fixed64{checksum});
    return codec.SerializePayload(*result);
  }
  if constexpr (Codec::kIsDecoder) result = tl::unexpected(Error{});
  SerializeBody(codec, result.error());
}

template <typename Codec>
void SerializeBody(Codec& codec, GatherRequest& request) {
  // A root gather that reports versions names this call, which a daemon of 0.6.0 does not find.
  constexpr uint64_t kUnusedCallId = 1;
  uint64_t parent_call_id = request.parent_call_id == 0 && request.reports_versions
                                ? kUnusedCallId
                                : request.parent_call_id;
  codec(request.service, request.service_owner_uid, request.id, request.deadline, request.timeout,
        request.weight, request.min_reply_count, request.required_reply_count,
        request.expected_handler_time);
  // A nested gather that reports timings has this flag before its rank. A daemon of 0.6.0 takes any
  // flag but 0 for a present value.
  constexpr uint8_t kRankWithTimings = 2;
  uint8_t rank_flag = !request.shedding_rank ? 0 : request.reports_timings ? kRankWithTimings : 1;
  codec(rank_flag);
  if (rank_flag != 0)
    codec(request.shedding_rank ? *request.shedding_rank : request.shedding_rank.emplace());
  codec(request.is_hedge, request.callback_delay, parent_call_id);
  SerializeList(codec, request.shards, kMaxShardCount, [&](ReplicaList& replicas) {
    SerializeList(codec, replicas, kMaxReplicaCount, [&](HostId& host) { codec(host); });
  });
  SerializeList(codec, request.requests, kMaxShardCount,
                [&](PayloadRef& payload) { codec.SerializePayload(payload); });
  const bool has_addressing = HasTrailingFields(
      codec, request.IsById() || request.version || request.tree_version.IsDecided());
  if constexpr (Codec::kIsDecoder) {
    request.parent_call_id = parent_call_id == kUnusedCallId ? 0 : parent_call_id;
    request.reports_versions =
        has_addressing || parent_call_id == kUnusedCallId || rank_flag == kRankWithTimings;
    request.reports_timings = request.reports_versions;
  }
  if (!has_addressing) return;
  codec(request.shard_ids, request.preferred_hosts, request.version, request.served_version,
        request.tree_version);
}

template <typename Codec>
void SerializeBody(Codec& codec, AccessList& list) {
  codec(list.registration_time, list.allowed_uids, list.allow_all_users, list.expiry);
  codec.Require(std::ranges::is_sorted(list.allowed_uids));
}

template <typename Codec>
void SerializeBody(Codec& codec, ServeRequest& request) {
  ServeOptions& options = request.options;
  codec(request.service, options.allowed_uids, options.allow_all_users, options.thread_count,
        options.concurrency);
  if (!HasTrailingFields(codec, request.newer_access_list || request.has_own_queue)) return;
  // This field has no flag. A registration with its own queue has no use for it.
  AccessList list = request.newer_access_list.value_or(AccessList{});
  SerializeBody(codec, list);
  if (HasTrailingFields(codec, request.has_own_queue)) {
    if constexpr (Codec::kIsDecoder) request.has_own_queue = true;
    codec(request.has_shard_ids, options.shard_ids, options.version, options.weight);
  } else if constexpr (Codec::kIsDecoder) {
    request.newer_access_list = std::move(list);
  }
}

template <typename Codec>
void SerializeBody(Codec& codec, ServiceUpdateRequest& request) {
  ServiceUpdate& update = request.update;
  codec(request.registration_id, update.shard_ids, update.version, update.weight);
}

template <typename Codec>
void SerializeBody(Codec& codec, AnswerRequest& request) {
  // A declined call ends 1 ns before it starts, which a daemon of 0.5.0 takes for an ordinary
  // error.
  Time end_time = request.is_declined ? request.start_time - Duration(1) : request.end_time;
  codec(Fixed64{request.call_id}, request.start_time, end_time);
  SerializeResult(codec, request.checksum, request.result);
  if constexpr (Codec::kIsDecoder) {
    request.end_time = end_time;
    request.is_declined = !request.result && end_time == request.start_time - Duration(1);
  }
  std::optional<TreeVersion>& version = request.remote_tree_version;
  if (HasTrailingFields(codec, version.has_value())) codec(version ? *version : version.emplace());
}

template <typename Codec>
void SerializeBody(Codec& codec, DeferRequest& request) {
  codec(Fixed64{request.call_id});
}

template <typename Codec>
void SerializeBody(Codec& /*codec*/, RetireRequest& /*request*/) {}

template <typename Codec>
void SerializeBody(Codec& /*codec*/, StopRequest& /*request*/) {}

// As three words, which cost a fraction of the instructions of nine numbers.
template <typename Codec>
void SerializeTimedShard(Codec& codec, ShardResult& shard) {
  auto words = std::bit_cast<std::array<uint64_t, 3>>(shard.timing);
  codec(shard.shard_index, shard.host, Fixed64{words[0]}, Fixed64{words[1]}, Fixed64{words[2]});
  if constexpr (Codec::kIsDecoder) shard.timing = std::bit_cast<ShardTiming>(words);
}

// Results that have timings follow a count that is otherwise invalid.
template <typename Codec>
bool SerializeTimingMarker(Codec& codec, const std::vector<ShardResult>& results) {
  constexpr uint64_t kMarker = kMaxShardCount + 1;
  uint64_t marker = kMarker;
  if constexpr (Codec::kIsDecoder) {
    Decoder lookahead = codec;
    lookahead(marker);
    if (marker != kMarker) return false;
  } else if (results.empty() || results.front().timing.attempt_count == 0) {
    return false;
  }
  codec(marker);
  return true;
}

// Carries `is_padded` as a redundant second byte of the LEB128 encoding of `flag`. A peer that does
// not know `is_padded` decodes the same `flag`, whereas it would reject a trailing field.
template <typename Codec>
void SerializePaddedFlag(Codec& codec, bool& flag, bool& is_padded) {
  if constexpr (Codec::kIsDecoder) {
    const size_t remaining_size = codec.GetRemainingSize();
    codec(flag);
    is_padded = remaining_size - codec.GetRemainingSize() > 1;
  } else if (is_padded) {
    codec.PutRaw(std::array{flag ? std::byte{0x81} : std::byte{0x80}, std::byte{0}});
  } else {
    codec(flag);
  }
}

template <typename Codec>
void SerializeBody(Codec& codec, GatherProgress& progress) {
  const bool has_timings = SerializeTimingMarker(codec, progress.results);
  SerializeList(codec, progress.results, kMaxShardCount, [&](ShardResult& shard) {
    has_timings ? SerializeTimedShard(codec, shard) : codec(shard.shard_index, shard.host);
    SerializeResult(codec, shard.checksum, shard.result);
  });
  bool has_update = progress.update.has_value();
  // A library of 0.7.0 ignores it.
  bool is_service_nested = progress.versions && progress.versions->is_service_nested;
  SerializePaddedFlag(codec, has_update, is_service_nested);
  if (has_update) {
    GatherUpdate& update = progress.update ? *progress.update : progress.update.emplace();
    codec(update.status, update.miss_reason, progress.report_time);
    codec.Require(update.status <= Status::kMissed);
  }
  if (!HasTrailingFields(codec, progress.versions.has_value())) return;
  GatherVersions& versions = progress.versions ? *progress.versions : progress.versions.emplace();
  codec(versions.served_version, versions.tree_version);
  if constexpr (Codec::kIsDecoder) versions.is_service_nested = is_service_nested;
}

template <typename Codec>
void SerializeBody(Codec& codec, ServiceCall& call) {
  codec(Fixed64{call.call_id}, call.coflow_id, call.shard_index, call.caller_uid, call.caller_host,
        call.deadline, call.shedding_rank, call.is_hedge);
  codec.SerializePayload(call.payload);
  if (HasTrailingFields(codec, call.shard_id || !call.version.empty()))
    codec(call.shard_id, call.version);
}

template <typename Codec>
void SerializeBody(Codec& codec, CallCancelled& cancelled) {
  codec(Fixed64{cancelled.call_id});
}

}  // namespace coflow::ipc
