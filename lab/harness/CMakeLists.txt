find_package(nlohmann_json REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
coflow_add_lab_library(coflow_harness coflow_client coflow_wire nlohmann_json::nlohmann_json
  ${CSV_LIBRARY})
