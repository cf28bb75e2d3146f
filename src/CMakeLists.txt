find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(Boost 1.74 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)

add_library(landfall STATIC)
add_library(landfall::landfall ALIAS landfall)
target_include_directories(landfall PUBLIC ${PROJECT_SOURCE_DIR}/include)

# One folder, one target. The arguments name what the layer may use.
function(landfall_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(landfall_${name} OBJECT ${sources})
  target_include_directories(landfall_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include .)
  target_link_libraries(landfall_${name} PUBLIC ${ARGN})
  set_target_properties(landfall_${name} PROPERTIES
    POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
  target_link_libraries(landfall PRIVATE landfall_${name})
endfunction()

landfall_layer(wire fmt::fmt PkgConfig::isal PkgConfig::sodium)
landfall_layer(os landfall_wire Threads::Threads)
landfall_layer(scheduling Threads::Threads)
landfall_layer(collectives fmt::fmt)
landfall_layer(c fmt::fmt absl::inlined_vector)
landfall_layer(membership landfall_os absl::strings)
landfall_layer(report fmt::fmt nlohmann_json::nlohmann_json)
