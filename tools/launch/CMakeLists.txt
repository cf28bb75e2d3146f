find_package(absl REQUIRED)
find_package(Threads REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(landfall_launch STATIC ${sources})
target_include_directories(landfall_launch PUBLIC .. ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_launch PUBLIC landfall absl::flat_hash_map
  PRIVATE absl::strings fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium Threads::Threads)
