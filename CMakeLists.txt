cmake_minimum_required(VERSION 3.25)
project(landfall VERSION 0.6.0 LANGUAGES C CXX
        DESCRIPTION "Poll-free, confirmed messaging over TCP for task runtimes")

option(LANDFALL_BUILD_TOOLS "Build the landfall command and the examples" ${PROJECT_IS_TOP_LEVEL})
option(LANDFALL_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(LANDFALL_INSTALL "Build the shared library and add install rules" ${PROJECT_IS_TOP_LEVEL})
set(LANDFALL_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra)
# CMake's default is no optimisation. The build type is left alone, since it may be another project's.
if(NOT CMAKE_CXX_FLAGS MATCHES "(^| )-O")
  add_compile_options($<$<CONFIG:>:-O2>)
endif()
if(LANDFALL_SANITIZE)
  add_compile_options(-fsanitize=${LANDFALL_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${LANDFALL_SANITIZE})
endif()

find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

include(cmake/Precompile.cmake)
landfall_precompile(program_headers fmt::fmt)

add_subdirectory(src)
add_subdirectory(adapters)

if(LANDFALL_BUILD_TOOLS OR LANDFALL_BUILD_TESTS)
  add_subdirectory(tools/common)
endif()

if(LANDFALL_BUILD_TOOLS)
  add_subdirectory(tools/launch)
  add_subdirectory(tools/replay)
  add_subdirectory(bench)
  add_subdirectory(tools/chaos)
  add_subdirectory(tools/cli)
  add_subdirectory(bench/layers)
  if(PROJECT_IS_TOP_LEVEL)  # bench/any_version adds its own copy.
    add_subdirectory(bench/programs)
    add_subdirectory(bench/drain)
  endif()
  add_subdirectory(examples)
  landfall_use_precompiled(program_headers landfall_bench landfall_chaos landfall_chaos_judge
                           landfall_cli landfall_launch landfall_replay landfall_status)
endif()

if(LANDFALL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  landfall_use_precompiled(program_headers landfall_sim)
endif()

if(LANDFALL_INSTALL)
  include(cmake/Install.cmake)
endif()
