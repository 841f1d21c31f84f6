// Decodes the input as the value of each kind of fact, and as a HostReport. A value that decodes
// must survive a round trip, and a repeated `coflow recover` must not change it again.
#include <algorithm>
#include <cstdlib>

#include "core/retention/quarantine.h"
#include "doctor/host_report.h"

namespace coflow {
namespace {

template <typename Value>
void CheckRoundTrip(Bytes bytes) {
  const auto value = DecodeValue<Value>(bytes);
  if (!value) return;
  const std::vector<std::byte> encoded = Encode(*value);
  const auto decoded = DecodeValue<Value>(encoded);
  if (!decoded || Encode(*decoded) != encoded) std::abort();
}

void CheckInheritance(FactKind kind, Bytes bytes) {
  const FactId id{1, kind, 0};
  const PayloadRef first = InheritFact({id, {}, MemoryPayload::Copy(bytes)}, false);
  if (!first) return;
  const PayloadRef second = InheritFact({id, {}, first}, false);
  if (!second || !std::ranges::equal(first->GetResidentBytes(), second->GetResidentBytes()))
    std::abort();
}

void CheckValue(Bytes bytes) {
  CheckRoundTrip<LeadFact>(bytes);
  CheckRoundTrip<MoveFact>(bytes);
  CheckRoundTrip<ReceiverFact>(bytes);
  CheckRoundTrip<RecoveryFact>(bytes);
  CheckRoundTrip<HostReport>(bytes);
  CheckRoundTrip<ConversionFact>(bytes);
  CheckRoundTrip<std::vector<ManifestEntry>>(bytes);
  for (const FactKind kind : {FactKind::kLead, FactKind::kReceiver}) CheckInheritance(kind, bytes);
}

}  // namespace
}  // namespace coflow

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) coflow::CheckValue(std::as_bytes(std::span(data, size)));
  return 0;
}
