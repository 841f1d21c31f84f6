// Stores a LeadFact. One with many moves does not fit a fact, so it keeps them in MoveFacts.
#pragma once

#include "core/replication/fact_log.h"

namespace coflow {

void WriteLeadFact(FactLog& facts, CoflowKey key, LeadFact fact);
// The result has all its moves.
std::optional<LeadFact> ReadLeadFact(const FactTable& table, CoflowKey key);
// Of a success.
std::vector<HostId> ReadReceivers(const FactTable& table, CoflowKey key);

}  // namespace coflow
