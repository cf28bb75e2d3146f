# The graph runner, on the public interface alone: graph <- plan <- run <- resume, and
# messaging <- run.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(landfall_replay STATIC ${sources})
target_include_directories(landfall_replay PUBLIC .. ${PROJECT_SOURCE_DIR}/src)
find_package(absl REQUIRED)
target_link_libraries(landfall_replay
  PUBLIC landfall landfall_common fmt::fmt nlohmann_json::nlohmann_json
  PRIVATE absl::flat_hash_map absl::strings PkgConfig::isal)
