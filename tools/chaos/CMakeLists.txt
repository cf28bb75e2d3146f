find_package(absl REQUIRED)

# The judge stands apart: it reads records, and knows nothing of how they were made.
file(GLOB judge_sources CONFIGURE_DEPENDS record/*.cpp checker/*.cpp)
add_library(landfall_chaos_judge STATIC ${judge_sources})
target_include_directories(landfall_chaos_judge PUBLIC ..)
target_link_libraries(landfall_chaos_judge
  PUBLIC landfall nlohmann_json::nlohmann_json PRIVATE absl::flat_hash_map fmt::fmt)

file(GLOB sources CONFIGURE_DEPENDS workload/*.cpp injector/*.cpp report/*.cpp views/*.cpp)
add_library(landfall_chaos STATIC ${sources})
target_link_libraries(landfall_chaos
  PUBLIC landfall_chaos_judge landfall_common
  PRIVATE landfall_launch absl::any_invocable absl::hash absl::strings fmt::fmt)
