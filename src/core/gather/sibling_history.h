// Whether the calls of a service have lately been able to follow the version of their first reply.
// A gather cannot know that of a call that has not replied; see journal/tree-version.md.
#pragma once

#include "base/units.h"

namespace coflow {

class SiblingHistory {
 public:
  // A call has contradicted a partial choice, or any choice after the usual wait for it.
  void RecordConflict(Time now) { conflict_expiry_ = now + kEvidenceLifetime; }
  // All calls of a gather have had the version of a partial choice.
  void RecordPartialAgreement(Time now) { agreement_expiry_ = now + kEvidenceLifetime; }
  // Without evidence, few calls are unable to follow a provisional choice, and many a partial one.
  [[nodiscard]] bool ExpectsConflict(Time now, bool is_partial) const {
    return now < conflict_expiry_ || (is_partial && now >= agreement_expiry_);
  }

 private:
  static constexpr Duration kEvidenceLifetime = std::chrono::seconds(15);

  Time conflict_expiry_ = Time::min();
  Time agreement_expiry_ = Time::min();
};

}  // namespace coflow
