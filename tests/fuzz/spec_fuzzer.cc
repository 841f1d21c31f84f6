// DecodeSpec takes text from the job's RPCs. A spec that it accepts must survive a round trip.
#include <cstdlib>

#include "coflow/types.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto spec = coflow::DecodeSpec({reinterpret_cast<const char*>(data), size});
  if (spec && coflow::DecodeSpec(coflow::EncodeSpec(*spec)).value() != *spec) std::abort();
  return 0;
}
