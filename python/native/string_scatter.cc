#include "string_scatter.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "interpreter.h"

namespace coflow::python {
namespace {

template <typename T>
std::span<T> ViewElements(std::string_view name, const pybind11::buffer_info& buffer) {
  if (buffer.ndim != 1 || buffer.itemsize != sizeof(T) || buffer.strides[0] != sizeof(T)) {
    throw pybind11::value_error(
        fmt::format("{} must be a contiguous array of {}-byte elements", name, sizeof(T)));
  }
  return {static_cast<T*>(buffer.ptr), static_cast<size_t>(buffer.size)};
}

// Copies the bytes from offsets[row] to offsets[row + 1] of `source` to output_offsets[row] of
// `output`.
void ScatterStrings(const pybind11::buffer& source_buffer, const pybind11::buffer& offset_buffer,
                    const pybind11::buffer& output_buffer,
                    const pybind11::buffer& output_offset_buffer) {
  const std::array buffers{source_buffer.request(), offset_buffer.request(),
                           output_buffer.request(/*writable=*/true),
                           output_offset_buffer.request()};
  const auto source = ViewElements<const char>("source", buffers[0]);
  const auto offsets = ViewElements<const uint64_t>("offsets", buffers[1]);
  const auto output = ViewElements<char>("output", buffers[2]);
  const auto output_offsets = ViewElements<const uint64_t>("output_offsets", buffers[3]);
  if (offsets.size() != output_offsets.size() + 1) {
    throw pybind11::value_error(fmt::format("offsets must have {} elements, got {}",
                                            output_offsets.size() + 1, offsets.size()));
  }
  RunWithoutGil([&] {
    for (size_t row = 0; row < output_offsets.size(); ++row) {
      const uint64_t begin = offsets[row];
      const uint64_t end = offsets[row + 1];
      const uint64_t output_begin = output_offsets[row];
      if (begin > end || end > source.size() || output_begin > output.size() ||
          end - begin > output.size() - output_begin) {
        throw pybind11::value_error(fmt::format("the offsets of row {} are out of range", row));
      }
      std::copy_n(source.data() + begin, end - begin, output.data() + output_begin);
    }
  });
}

}  // namespace

void DefineStringScatter(pybind11::module_& module) {
  module.def("scatter_strings", &ScatterStrings);
}

}  // namespace coflow::python
