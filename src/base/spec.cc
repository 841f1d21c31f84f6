#include "base/spec.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace coflow {
namespace {

constexpr std::string_view kSpecPrefix = "cf1.";
constexpr uint64_t kMaxRank = uint64_t{1} << 61;

template <typename Enum, size_t kCount>
std::string_view LookUpName(const std::array<const char*, kCount>& names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return index < kCount ? names[index] : "invalid";
}

Result<> ValidateLimits(Duration timeout, uint32_t weight, size_t flow_count,
                        std::chrono::seconds retention) {
  if (retention.count() < 0 ||
      retention > std::chrono::floor<std::chrono::seconds>(kMaxRetention)) {
    return MakeError(ErrorCode::kInvalidArgument, "retention must be 0 to 365 days, got {} s",
                     retention.count());
  }
  if (timeout <= Duration::zero() || timeout > kMaxTimeout) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "timeout must be positive and at most 24 h, got {} ns", timeout.count());
  }
  if (weight == 0 || weight > kMaxWeight) {
    return MakeError(ErrorCode::kInvalidArgument, "weight must be 1 to {}, got {}", kMaxWeight,
                     weight);
  }
  if (flow_count > kMaxFlowCount) {
    return MakeError(ErrorCode::kInvalidArgument, "flow_count must be at most {}, got {}",
                     kMaxFlowCount, flow_count);
  }
  return {};
}

}  // namespace

std::string_view GetName(Status status) {
  return LookUpName(std::array{"pending", "admitted", "demoted", "complete", "missed"}, status);
}

std::string_view GetName(MissReason reason) {
  return LookUpName(std::array{"none", "deadline", "cancelled", "flow_failed", "refused",
                               "enough_replies", "shard_failed", "node_lost"},
                    reason);
}

std::string_view GetName(Bottleneck bottleneck) {
  return LookUpName(std::array{"link", "path", "disk", "cpu", "handler", "unplanned"}, bottleneck);
}

std::string_view GetName(ErrorCode code) {
  return LookUpName(std::array{"invalid", "invalid_argument", "permission_denied", "not_found",
                               "conflict", "resource_exhausted", "missed", "outcome_unknown",
                               "data_loss", "unavailable", "internal"},
                    code);
}

std::array<uint64_t, 10> ListFields(const CoflowSpec& spec) {
  return {spec.id,
          spec.lead,
          spec.lead_boot_id,
          spec.rank,
          spec.owner_uid,
          static_cast<uint64_t>(spec.timeout.count()),
          spec.weight,
          spec.flow_count,
          spec.max_fan_in,
          uint64_t{spec.finish_late} | uint64_t{spec.lists_senders} << 1 |
              static_cast<uint64_t>(spec.retention.count()) << 2 | uint64_t{spec.is_shed} << 62 |
              uint64_t{spec.recomputable} << 63};
}

uint64_t ComputeSpecChecksum(const CoflowSpec& spec) {
  const auto fields = ListFields(spec);
  return ComputeChecksum(std::as_bytes(std::span(fields)));
}

Result<> ValidateSpec(const CoflowSpec& spec) {
  if (spec.lead == kUnknownHost || spec.lead_boot_id == 0 || spec.rank >= kMaxRank ||
      spec.max_fan_in > spec.flow_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "spec of coflow {} was not made by CreateSpec: lead {}, lead_boot_id {}, "
                     "rank {}, max_fan_in {}",
                     spec.id, spec.lead, spec.lead_boot_id, spec.rank, spec.max_fan_in);
  }
  return ValidateLimits(spec.timeout, spec.weight, spec.flow_count, spec.retention);
}

Duration GetMinRiskGuard(Duration timeout) {
  using std::chrono::milliseconds;
  return std::min(std::clamp<Duration>(timeout / 25, milliseconds(3), milliseconds(100)),
                  timeout / 8);
}

Result<CoflowSpec> BuildSpec(const CoflowOptions& options, const LeadIdentity& lead, Time now) {
  if (auto valid =
          ValidateLimits(options.timeout, options.weight, options.flows.size(), options.retention);
      !valid) {
    return tl::unexpected(valid.error());
  }
  absl::flat_hash_map<HostId, uint32_t> fan_in;
  uint32_t max_fan_in = 0;
  bool lists_senders = true;
  for (const ExpectedFlow& flow : options.flows) {
    const HostId receiver = flow.receiver == kUnknownHost ? lead.host : flow.receiver;
    max_fan_in = std::max(max_fan_in, ++fan_in[receiver]);
    lists_senders &= flow.sender != kUnknownHost;
  }
  return CoflowSpec{.id = options.id,
                    .lead = lead.host,
                    .lead_boot_id = lead.boot_id,
                    .owner_uid = lead.owner_uid,
                    .timeout = options.timeout,
                    .rank = static_cast<uint64_t>(
                        (now + lead.clock_offset + options.timeout).time_since_epoch().count()),
                    .weight = options.weight,
                    .flow_count = static_cast<uint32_t>(options.flows.size()),
                    .max_fan_in = max_fan_in,
                    .finish_late = options.finish_late,
                    .lists_senders = lists_senders,
                    .retention = options.retention,
                    .recomputable = options.recomputable};
}

// The checksum is appended so that a mistyped string is an error and not another coflow.
std::string EncodeSpec(const CoflowSpec& spec) {
  const auto bytes = Encode(spec, static_cast<uint32_t>(ComputeSpecChecksum(spec)));
  return std::string(kSpecPrefix) +
         absl::WebSafeBase64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Result<CoflowSpec> DecodeSpec(std::string_view text) {
  std::string bytes;
  if (text.starts_with(kSpecPrefix) &&
      absl::WebSafeBase64Unescape(std::string(text.substr(kSpecPrefix.size())), &bytes)) {
    CoflowSpec spec;
    uint32_t check = 0;
    Decoder decoder(std::as_bytes(std::span(bytes)));
    decoder(spec, check);
    if (decoder.IsValid() && decoder.GetRemainingSize() == 0 &&
        check == static_cast<uint32_t>(ComputeSpecChecksum(spec))) {
      return ValidateSpec(spec).map([&] { return spec; });
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "spec must be an unmodified string that starts with \"{}\", got \"{}\"",
                   kSpecPrefix, absl::CHexEscape(std::string(text.substr(0, 100))));
}

}  // namespace coflow
