#include "ipc/decode_all.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  coflow::ipc::DecodeAll(std::as_bytes(std::span(data + 1, size - 1)), data[0] + 1U);
  return 0;
}
