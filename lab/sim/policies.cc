#include "sim/policies.h"

namespace coflow {

std::map<std::string, PolicyFactory>& GetPolicyRegistry() {
  static std::map<std::string, PolicyFactory> registry{
      {"coflow",
       [](const PolicyContext& context) { return CreateDeadlinePolicy(context.options); }}};
  return registry;
}

}  // namespace coflow
