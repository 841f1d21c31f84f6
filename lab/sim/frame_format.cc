#include "sim/frame_format.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include "wire/frame_codec.h"

namespace coflow {
namespace {

// A codec (see base/codec.h) that appends text.
class TextEncoder {
 public:
  static constexpr bool kIsDecoder = false;

  explicit TextEncoder(std::string& text) : text_(text) {}

  template <typename... Fields>
  void operator()(const Fields&... fields) {
    ((text_ += ' ', Put(fields)), ...);
  }
  void PutTail(Bytes bytes) { (*this)(bytes); }
  void Require(bool /*condition*/) {}

 private:
  void Put(const Fixed64& field) { text_ += fmt::format("{:x}", field.value); }
  void Put(const Duration& field) { text_ += fmt::format("{}us", field.count() / 1000); }
  void Put(const Time& field) { Put(field.time_since_epoch()); }
  void Put(const Bytes& field) { text_ += fmt::format("{}B", field.size()); }
  void Put(const std::string& field) { text_ += fmt::format("{:?}", field); }
  void Put(const CoflowSpec& field) { text_ += fmt::format("spec:{}", field.id); }
  void Put(const Outcome& field) {
    text_ += fmt::format(
        "<{},{},{}{}{}{}{}{}>", GetName(field.decision), GetName(field.ending),
        GetName(field.miss_reason), field.finished_late ? ",finished_late" : "",
        field.is_lead_lost ? ",lead_lost" : "", field.is_unknown ? ",unknown" : "",
        field.moved_receivers.empty() ? "" : ",moved:", fmt::join(field.moved_receivers, "+"));
  }
  void Put(const Voters& field) {
    text_ += fmt::format("[{}|{}]", fmt::join(field.witnesses, ","), fmt::join(field.spares, ","));
  }
  template <typename T>
  void Put(const std::vector<T>& field) {
    text_ += fmt::format("[{}]", field.size());
  }
  template <typename T>
  void Put(const std::optional<T>& field) {
    field ? Put(*field) : text_.push_back('-');
  }
  template <typename T>
  void Put(const T& field) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      text_ += std::to_string(static_cast<int64_t>(field));
    } else {
      T copy = field;
      text_ += '{';
      if constexpr (requires { copy.Serialize(*this); }) {
        copy.Serialize(*this);
      } else {
        Serialize(*this, copy);
      }
      text_ += " }";
    }
  }

  std::string& text_;
};

std::string GetTypeName(const std::type_info& type) {
  const std::unique_ptr<char, void (*)(void*)> name(
      abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr), std::free);
  const std::string_view text = name.get();
  return std::string(text.substr(text.rfind(':') + 1));
}

}  // namespace

std::vector<std::string> FormatFrames(Bytes plaintext) {
  std::vector<std::string> lines;
  const bool is_valid = DecodeFrames(plaintext, [&](const auto& frame) {
    TextEncoder{lines.emplace_back(GetTypeName(typeid(frame)))}(frame);
  });
  if (!is_valid) lines.emplace_back("malformed");
  return lines;
}

}  // namespace coflow
