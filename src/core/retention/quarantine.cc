#include "core/retention/quarantine.h"

#include "base/error.h"
#include "core/status/timing.h"

namespace coflow {
namespace {

// A later incarnation decides nothing about a coflow that cannot resume. It can have superseded any
// other outcome that was not committed, and only an acknowledgement shows that one was.
PayloadRef InheritLeadFact(const PayloadRef& value, bool assume_current) {
  const auto fact = DecodeValue<LeadFact>(value->GetResidentBytes());
  if (!fact || !fact->outcome.IsFinal(fact->spec)) return nullptr;
  return assume_current || fact->is_acknowledged || !CanResume(fact->spec) ? value : nullptr;
}

PayloadRef InheritReceiverFact(const PayloadRef& value) {
  auto fact = DecodeValue<ReceiverFact>(value->GetResidentBytes());
  if (!fact || fact->is_released) return value;
  // A sender's confirmation lifts kUnconfirmedDirectory, and says nothing about releases.
  if (fact->quarantine != Quarantine::kNone &&
      fact->quarantine != Quarantine::kUnconfirmedDirectory) {
    return value;
  }
  fact->quarantine = Quarantine::kRecovered;
  return MemoryPayload::Copy(Encode(*fact));
}

}  // namespace

Error MakeQuarantineError(const CoflowSpec& spec, HostId host, Quarantine quarantine) {
  if (quarantine == Quarantine::kOtherReceiver) {
    return MakeError(ErrorCode::kDataLoss,
                     "the stored flows of coflow {} were sent to another host, whose data "
                     "directory this host used at the upgrade from 0.3.0; allow_unknown_status "
                     "reads them",
                     spec.id)
        .value();
  }
  if (quarantine == Quarantine::kOtherAttempts) {
    return MakeError(ErrorCode::kDataLoss,
                     "coflow {} has succeeded with other attempts than this host has, because it "
                     "and its witnesses have returned to old disks",
                     spec.id)
        .value();
  }
  std::string cause = "a data directory of 0.3.0 may be from before or after its release";
  if (quarantine == Quarantine::kUnverified) {
    cause = fmt::format("lead {} has lost the record of the accepted attempts", spec.lead);
  } else if (quarantine == Quarantine::kRecovered) {
    cause = "it is from before `coflow recover`, and may have been released";
  } else if (quarantine == Quarantine::kUnconfirmedDirectory) {
    cause = "no sender has confirmed that the data directory of 0.3.0 is this host's";
  }
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "coflow {} is quarantined on host {}: {}; read it with allow_unknown_status, "
                   "release it, or run `coflow recover --assume-current` on that host",
                   spec.id, host, cause)
      .value();
}

// The lead erases the other facts of a coflow that has none with index 0.
PayloadRef InheritFact(const FactChange& fact, bool assume_current) {
  if (fact.id.index != 0 || fact.id.key == kRecoveryFactId.key) return fact.value;
  if (fact.id.kind == FactKind::kLead) return InheritLeadFact(fact.value, assume_current);
  return assume_current ? fact.value : InheritReceiverFact(fact.value);
}

void QuarantineLifter::LiftAll(Callback on_result) {
  callbacks_.push_back(std::move(on_result));
  ++pass_count_;
  RestartTimeout();
  if (inventory_.IsRecovered()) LiftSlice(0);
}

void QuarantineLifter::LiftSlice(CoflowKey first_key) {
  if (callbacks_.empty()) return;
  RestartTimeout();
  inventory_.GetRecoveryMarker().Clear();
  const absl::btree_set<CoflowKey>& keys = inventory_.GetQuarantinedKeys();
  auto next = keys.lower_bound(first_key);
  for (size_t count = 0; count < kSliceSize / 4 && next != keys.end(); ++count) {
    Holding& holding = *inventory_.FindHolding(*next);
    if (CanBeLifted(holding.quarantine)) inventory_.SetQuarantine(holding, Quarantine::kNone);
    next = keys.upper_bound(holding.key);
  }
  const auto next_key = next == keys.end() ? std::nullopt : std::optional(*next);
  facts_.WaitUntilCommitted(0s, [this, next_key, pass_count = pass_count_] {
    if (pass_count == pass_count_) next_key ? LiftSlice(*next_key) : Finish({});
  });
}

void QuarantineLifter::RestartTimeout() {
  constexpr int kTimeoutMultiple = 5;
  timer_.Set(services_.now + kTimeoutMultiple * services_.options.outcome_timeout);
}

void QuarantineLifter::HandleTimeout() {
  Finish(tl::unexpected(facts_.ExplainError(
      MakeError(ErrorCode::kUnavailable,
                "the end of the quarantine on host {} is not committed; repeat the command",
                services_.options.host)
          .value())));
}

void QuarantineLifter::Finish(const Result<>& result) {
  timer_.Stop();
  for (const Callback& callback : std::exchange(callbacks_, {})) callback(result);
}

}  // namespace coflow
