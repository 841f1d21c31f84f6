#include "net/impairments.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/share.h"
#include "base/units.h"

namespace coflow {
namespace {

using Json = nlohmann::json;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr Microseconds kMaxDelay = std::chrono::seconds(60);
constexpr uint32_t kMinPathMtu = 68;  // RFC 791.
constexpr uint32_t kMaxPathMtu = 65535;
constexpr double kMaxPathMbps = 1e6;

template <typename Value, typename Visitor>
void VisitFields(Value& impairments, Visitor visit) {
  visit("delay_us", impairments.delay);
  visit("jitter_us", impairments.jitter);
  visit("reorder_delay_us", impairments.reorder_delay);
  visit("loss", impairments.loss);
  visit("duplication", impairments.duplication);
  visit("reordering", impairments.reordering);
  visit("corruption", impairments.corruption);
  visit("path_mtu", impairments.path_mtu);
  visit("path_mbps", impairments.path_mbps);
  visit("blocked_destinations", impairments.blocked_destinations);
  visit("blocked_sources", impairments.blocked_sources);
  visit("nearby_destinations", impairments.nearby_destinations);
}

template <typename T>
Json ConvertToJson(const T& value) {
  return value;
}
Json ConvertToJson(Duration value) { return Microseconds(value).count(); }

bool IsInRange(const Json& json, double maximum) {
  return json.is_number() && json.get<double>() >= 0 && json.get<double>() <= maximum;
}

// Each overload returns a description of the expected value, or null if `json` is valid.
const char* ReadField(const Json& json, Duration& field) {
  if (!IsInRange(json, kMaxDelay.count())) return "a number from 0 to 60000000";
  field = std::chrono::round<Duration>(Microseconds(json.get<double>()));
  return nullptr;
}

const char* ReadField(const Json& json, double& field) {
  if (!IsInRange(json, 1)) return "a probability from 0 to 1";
  field = json.get<double>();
  return nullptr;
}

const char* ReadField(const Json& json, uint32_t& field) {
  if (!json.is_number_integer() || !IsInRange(json, kMaxPathMtu) ||
      (json != 0 && json < kMinPathMtu)) {
    return "0, or an integer from 68 to 65535";
  }
  field = json.get<uint32_t>();
  return nullptr;
}

const char* ReadField(const Json& json, uint64_t& field) {
  if (!json.is_number_integer() || !IsInRange(json, kMaxPathMbps)) {
    return "an integer from 0 to 1000000";
  }
  field = json.get<uint64_t>();
  return nullptr;
}

const char* ReadField(const Json& json, std::vector<HostId>& field) {
  const auto is_host_id = [](const Json& element) {
    return element.is_number_integer() && IsInRange(element, kUnknownHost - 1);
  };
  if (!json.is_array() || !std::all_of(json.begin(), json.end(), is_host_id)) {
    return "an array of host ids from 0 to 65534";
  }
  field = json.get<std::vector<HostId>>();
  return nullptr;
}

}  // namespace

std::string EncodeImpairments(const Impairments& impairments) {
  Json object = Json::object();
  VisitFields(impairments,
              [&](const char* key, const auto& field) { object[key] = ConvertToJson(field); });
  return object.dump();
}

Result<Impairments> DecodeImpairments(std::string_view json) {
  Json object = Json::parse(json, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument, "impairments must be a JSON object");
  }
  Impairments impairments;
  std::string error;
  VisitFields(impairments, [&](const char* key, auto& field) {
    const auto entry = object.find(key);
    if (entry == object.end()) return;
    if (const char* expected = ReadField(*entry, field)) {
      error = fmt::format(
          "impairment {} must be {}, not {}", key, expected,
          entry->is_primitive() ? entry->dump() : "this " + std::string(entry->type_name()));
    }
    object.erase(entry);
  });
  if (!object.empty()) error = fmt::format("unknown impairment {:?}", object.begin().key());
  if (!error.empty()) return MakeError(ErrorCode::kInvalidArgument, "{}", error);
  return impairments;
}

Result<> ValidateImpairments(const Impairments& impairments) {
  return DecodeImpairments(EncodeImpairments(impairments)).map([](const Impairments&) {});
}

void ImpairmentModel::SetImpairments(Impairments impairments) {
  impairments_ = std::move(impairments);
  std::ranges::sort(impairments_.blocked_destinations);
  std::ranges::sort(impairments_.blocked_sources);
  std::ranges::sort(impairments_.nearby_destinations);
  is_active_ = impairments_ != Impairments{};
}

bool ImpairmentModel::IsSourceBlocked(HostId source) const {
  return std::binary_search(impairments_.blocked_sources.begin(),
                            impairments_.blocked_sources.end(), source);
}

ImpairmentVerdict ImpairmentModel::DrawVerdict(HostId destination, size_t udp_payload_bytes) {
  const auto draw_event = [&](double probability) {
    return probability > 0 && DrawUniform() < probability;
  };
  const Impairments& faults = impairments_;
  if (std::binary_search(faults.blocked_destinations.begin(), faults.blocked_destinations.end(),
                         destination) ||
      (faults.path_mtu != 0 && udp_payload_bytes + kIpUdpBytes > faults.path_mtu) ||
      draw_event(faults.loss)) {
    return {.copy_count = 0};
  }
  ImpairmentVerdict verdict{.copy_count = draw_event(faults.duplication) ? 2 : 1};
  for (int index = 0; index < verdict.copy_count; ++index) {
    Duration& delay = verdict.delays[index];
    delay = std::chrono::duration_cast<Duration>(faults.jitter * DrawUniform());
    if (!std::ranges::binary_search(faults.nearby_destinations, destination)) delay += faults.delay;
    if (draw_event(faults.reordering)) delay += faults.reorder_delay;
  }
  if (draw_event(faults.corruption)) {
    verdict.corrupted_bit =
        static_cast<uint32_t>(DrawUniform() * static_cast<double>(udp_payload_bytes * 8));
  }
  return verdict;
}

// SplitMix64: 8 bytes of state, and the same sequence with every standard library.
double ImpairmentModel::DrawUniform() {
  uint64_t bits = random_state_ += 0x9E3779B97F4A7C15;
  bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
  return ConvertHashToShare(bits ^ (bits >> 31));
}

}  // namespace coflow
