# Precompiles third-party headers for the project's own builds. That saves a quarter to a third of a
# source's compile time.
#
# target_precompile_headers would put GCC's result beside the header, where clang-tidy finds it and
# fails. In a folder of its own, only GCC finds it. A source with other flags reads the plain header.
set(precompiled_sources ${PROJECT_SOURCE_DIR}/tests/precompiled)
set(precompiled_results ${PROJECT_BINARY_DIR}/tests/precompiled)
# Without this setting, ccache stores nothing that makes or uses a precompiled header.
set(precompiled_launcher
    env CCACHE_SLOPPINESS=pch_defines,time_macros ${CMAKE_CXX_COMPILER_LAUNCHER})

# Precompiles tests/precompiled/NAME.hpp. The other arguments are the libraries that it needs.
function(landfall_precompile name)
  if(NOT LANDFALL_BUILD_TESTS OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    return()
  endif()
  set(object ${name}_object)
  add_library(${object} OBJECT ${precompiled_sources}/${name}.hpp)
  set_source_files_properties(${precompiled_sources}/${name}.hpp PROPERTIES
    LANGUAGE CXX COMPILE_OPTIONS -xc++-header)
  target_link_libraries(${object} PRIVATE ${ARGN})
  set_target_properties(${object} PROPERTIES CXX_COMPILER_LAUNCHER "${precompiled_launcher}")

  file(MAKE_DIRECTORY ${precompiled_results})
  set(result ${precompiled_results}/${name}.hpp.gch)
  add_custom_command(OUTPUT ${result}
    COMMAND ${CMAKE_COMMAND} -E create_symlink $<TARGET_OBJECTS:${object}> ${result}
    DEPENDS ${object} $<TARGET_OBJECTS:${object}>
    VERBATIM)
  add_custom_target(${name} DEPENDS ${result})
endfunction()

function(landfall_use_precompiled name)
  if(NOT TARGET ${name})
    return()
  endif()
  set(options -fpch-preprocess -iquote${precompiled_results} -iquote${precompiled_sources}
              --include=${name}.hpp)
  # A precompiled header forgets the pragmas by which std::string silences these false alarms.
  list(APPEND options -Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread)
  foreach(target IN LISTS ARGN)
    # GCC uses it only as the first header.
    target_compile_options(${target} BEFORE PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:${options}>")
    set_target_properties(${target} PROPERTIES CXX_COMPILER_LAUNCHER "${precompiled_launcher}")
    add_dependencies(${target} ${name})
  endforeach()
endfunction()
