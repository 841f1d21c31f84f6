// The options that describe a new coflow, shared by `open` and `recv`.
#pragma once

#include <string>
#include <vector>

#include "cli/connection.h"

namespace coflow {

// Parses the value of --id, or draws a random id if it is empty.
Result<CoflowId> SelectCoflowId(std::string_view text);
CLI::Option* AddWeightOption(CLI::App& app, uint32_t& weight);

// Parses "ID" or "FIRST-LAST" items; at most kMaxFlowCount ids in all.
Result<std::vector<FlowId>> ParseFlowIds(std::string_view parameter,
                                         const std::vector<std::string>& items);

class OpenOptions {
 public:
  // Returns the options that it added.
  std::vector<CLI::Option*> AddOptions(CLI::App& app);
  [[nodiscard]] Result<CoflowOptions> Resolve(const HostNames& hosts) const;

 private:
  std::string id_;
  Duration timeout_ = std::chrono::minutes(5);
  Duration retention_{};
  uint32_t weight_ = 1;
  bool recomputable_ = false;
  bool finish_late_ = false;
  uint32_t flow_count_ = 1;
  std::vector<std::string> flows_;
};

// Creates the spec, opens the coflow and prints the spec.
Result<CoflowSpec> OpenCoflow(const Connection& connection, const CoflowOptions& options,
                              const Output& output);

}  // namespace coflow
