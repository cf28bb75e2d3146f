find_package(absl REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS host/*.cpp job/*.cpp)
add_library(landfall_plane OBJECT ${sources})
target_include_directories(landfall_plane PUBLIC ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_plane PUBLIC landfall landfall_common landfall_launch fmt::fmt
                      PRIVATE absl::cleanup CLI11::CLI11)
# The keeper and the operator are the command's own code.
add_dependencies(landfall_plane landfall_cli)
target_sources(landfall_plane INTERFACE
  "$<FILTER:$<TARGET_OBJECTS:landfall_cli>,INCLUDE,/(membership|last_copies)[.]cpp>")

# The library is linked as it ships, but for the calls to its host that this folder simulates.
function(landfall_simulate_calls target folder)
  file(GLOB call_files CONFIGURE_DEPENDS ${folder}/*_calls.cpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${call_files})
  foreach(file IN LISTS call_files)
    file(READ ${file} text)
    string(REGEX MATCHALL "\n[A-Z_]*HOST_CALL\\([A-Za-z0-9_]+" calls "${text}")
    list(TRANSFORM calls REPLACE "\n[A-Z_]*HOST_CALL\\(" "LINKER:--wrap=")
    target_link_options(${target} INTERFACE ${calls})
  endforeach()
endfunction()
landfall_simulate_calls(landfall_plane host)

add_executable(simulate-plane main.cpp)
target_link_libraries(simulate-plane PRIVATE landfall_plane CLI11::CLI11)
