find_package(CLI11 REQUIRED)
find_package(absl REQUIRED)

file(GLOB status_sources CONFIGURE_DEPENDS status/*.cpp)
add_library(landfall_status STATIC ${status_sources})
target_include_directories(landfall_status PUBLIC .. ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_status
  PUBLIC landfall nlohmann_json::nlohmann_json PRIVATE fmt::fmt)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(landfall_cli ${sources})
set_target_properties(landfall_cli PROPERTIES OUTPUT_NAME landfall)
set_source_files_properties(main.cpp PROPERTIES
  COMPILE_DEFINITIONS LANDFALL_RELEASE="${PROJECT_VERSION}")
target_include_directories(landfall_cli PRIVATE ..)
target_link_libraries(landfall_cli PRIVATE
  landfall
  landfall_bench
  landfall_chaos
  landfall_launch
  landfall_replay
  landfall_status
  absl::strings
  CLI11::CLI11
  fmt::fmt
  nlohmann_json::nlohmann_json
)
