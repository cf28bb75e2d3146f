# Precompiles common_headers.hpp, which saves about a third of a test's compile time.
#
# target_precompile_headers would put GCC's result beside the header, where clang-tidy finds it and
# fails. In a folder of its own, only GCC finds it. A source with other flags reads the plain header.
set(common_headers_source ${CMAKE_CURRENT_LIST_DIR})
set(common_headers_binary ${CMAKE_CURRENT_BINARY_DIR}/precompiled)
# Without this setting, ccache stores nothing that makes or uses a precompiled header.
set(common_headers_launcher
    env CCACHE_SLOPPINESS=pch_defines,time_macros ${CMAKE_CXX_COMPILER_LAUNCHER})

function(landfall_use_common_headers target)
  if(TARGET common_headers)
    set(options -fpch-preprocess -iquote${common_headers_binary} -iquote${common_headers_source}
                --include=common_headers.hpp)
    # A precompiled header forgets the pragma by which std::string silences this false alarm.
    list(APPEND options -Wno-array-bounds)
    target_compile_options(${target} PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:${options}>")
    set_target_properties(${target} PROPERTIES CXX_COMPILER_LAUNCHER "${common_headers_launcher}")
    add_dependencies(${target} common_headers)
  endif()
endfunction()

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  return()
endif()

add_library(common_headers_object OBJECT ${common_headers_source}/common_headers.hpp)
set_source_files_properties(${common_headers_source}/common_headers.hpp PROPERTIES
  LANGUAGE CXX COMPILE_OPTIONS -xc++-header)
target_link_libraries(common_headers_object PRIVATE GTest::gmock fmt::fmt)
set_target_properties(common_headers_object PROPERTIES
  CXX_COMPILER_LAUNCHER "${common_headers_launcher}")

file(MAKE_DIRECTORY ${common_headers_binary})
set(precompiled ${common_headers_binary}/common_headers.hpp.gch)
add_custom_command(OUTPUT ${precompiled}
  COMMAND ${CMAKE_COMMAND} -E create_symlink $<TARGET_OBJECTS:common_headers_object> ${precompiled}
  DEPENDS common_headers_object $<TARGET_OBJECTS:common_headers_object>
  VERBATIM)
add_custom_target(common_headers DEPENDS ${precompiled})
