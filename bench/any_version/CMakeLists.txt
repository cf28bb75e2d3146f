# One side of bench/gate: the library and the command of TREE, with this checkout's programs.
cmake_minimum_required(VERSION 3.25)
project(landfall_gate C CXX)

set(LANDFALL_BUILD_TOOLS ON)
add_subdirectory(${TREE} tree EXCLUDE_FROM_ALL)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tree/bin)
add_subdirectory(../programs programs)
# The first versions have no checkpoints, and the gate does not run this one.
set_target_properties(bench_saves PROPERTIES EXCLUDE_FROM_ALL ON)
add_custom_target(command ALL DEPENDS landfall_cli)
