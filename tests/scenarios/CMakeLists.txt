# The programs of the script `run` beside this file. CTest starts none of them. They link the shared
# library, so they can use only what an application can.
if(LANDFALL_SANITIZE OR NOT LANDFALL_BUILD_TOOLS OR NOT LANDFALL_INSTALL)
  return()
endif()

add_custom_target(scenario_programs)
add_dependencies(scenario_programs landfall_cli)

# GROUP/NAME.cpp, or all the sources in GROUP/NAME/, make the program GROUP_NAME.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.c *.cpp)
foreach(source IN LISTS sources)
  string(REGEX REPLACE "^([^/]+)/([^/.]+).*" "\\1_\\2" name ${source})
  set(target scenario_${name})
  if(NOT TARGET ${target})
    add_executable(${target})
    target_include_directories(${target} PRIVATE
      . ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools)
    target_link_libraries(${target} PRIVATE landfall_shared fmt::fmt)
    set_target_properties(${target} PROPERTIES
      OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    add_dependencies(scenario_programs ${target})
  endif()
  target_sources(${target} PRIVATE ${source})
endforeach()

# This one is no rank. It describes the wire format, for which it needs the internals.
target_link_libraries(scenario_stress_wire_layout PRIVATE landfall nlohmann_json::nlohmann_json)
