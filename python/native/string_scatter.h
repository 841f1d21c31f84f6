// Reorders a column of strings for coflow.dask. Arrow's take reads its source in random order,
// which is several times slower; see journal/dask-shuffle.md.
#pragma once

#include <pybind11/pybind11.h>

namespace coflow::python {

// Defines scatter_strings.
void DefineStringScatter(pybind11::module_& module);

}  // namespace coflow::python
