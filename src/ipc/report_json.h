// JSON forms that the daemon's administrative results and the `coflow` command have in common.
#pragma once

#include <nlohmann/json.hpp>

#include "coflow/types.h"

namespace coflow {

inline std::string_view GetStageName(FlowStage stage) {
  switch (stage) {
    case FlowStage::kNotRequested:
      return "not_requested";
    case FlowStage::kNoResponse:
      return "no_response";
    case FlowStage::kQueuedForWorker:
      return "queued_for_worker";
    case FlowStage::kHandlerRunning:
      return "handler_running";
    case FlowStage::kQueuedAtSender:
      return "queued_at_sender";
    case FlowStage::kTransferring:
      return "transferring";
    case FlowStage::kSyncing:
      return "syncing";
    case FlowStage::kFailed:
      return "failed";
    case FlowStage::kDelivered:
      break;
  }
  return "delivered";
}

// These two return null for an absent value.

inline nlohmann::json ConvertToMilliseconds(const std::optional<Duration>& duration) {
  if (!duration) return nullptr;
  return std::chrono::duration<double, std::milli>(*duration).count();
}

inline nlohmann::json ConvertDemotionCause(const std::optional<DemotionCause>& cause) {
  if (!cause) return nullptr;
  return {{"host", cause->host},
          {"side", cause->side == PortSide::kEgress ? "egress" : "ingress"},
          {"bottleneck", GetName(cause->bottleneck)},
          {"competitors", cause->competitors}};
}

}  // namespace coflow
