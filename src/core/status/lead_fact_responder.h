// Tells a receiver what this host, as a witness, stores of a silent lead's coflow.
#pragma once

#include "core/replication/witness.h"

namespace coflow {

void AnswerLeadFactQuery(const Witness& witness, LogWriter& log, Transmitter& transmitter,
                         HostId peer, const LeadFactQueryFrame& frame, bool is_success_announced);

}  // namespace coflow
