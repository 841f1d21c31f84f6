// JSON forms that the daemon's administrative results and the `coflow` command have in common.
#pragma once

#include <nlohmann/json.hpp>

#include "coflow/gather.h"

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

// These three return null for an absent value.

inline nlohmann::json ConvertToMilliseconds(const std::optional<Duration>& duration) {
  if (!duration) return nullptr;
  return std::chrono::duration<double, std::milli>(*duration).count();
}

inline nlohmann::json ConvertTiming(const ReplyTiming& timing) {
  if (timing.attempt_count == 0) return nullptr;
  return {{"request_delay_ms", ConvertToMilliseconds(timing.request_delay)},
          {"network_time_ms", ConvertToMilliseconds(timing.network_time)},
          {"host_delay_ms", ConvertToMilliseconds(timing.host_delay)},
          {"queue_time_ms", ConvertToMilliseconds(timing.queue_time)},
          {"handler_time_ms", ConvertToMilliseconds(timing.handler_time)},
          {"callback_delay_ms", ConvertToMilliseconds(timing.callback_delay)},
          {"attempt_count", timing.attempt_count},
          {"retry_count", timing.retry_count}};
}

inline nlohmann::json ConvertDemotionCause(const std::optional<DemotionCause>& cause) {
  if (!cause) return nullptr;
  return {{"host", cause->host},
          {"side", cause->side == PortSide::kEgress ? "egress" : "ingress"},
          {"bottleneck", GetName(cause->bottleneck)},
          {"competitors", cause->competitors}};
}

}  // namespace coflow
