// The percent-encoding of RFC 3986, section 2.1.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

namespace coflow {

// A '%' without two hexadecimal digits stays as it is.
inline std::string DecodePercents(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%' && index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      decoded += absl::HexStringToBytes({&text[index + 1], 2});
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

}  // namespace coflow
