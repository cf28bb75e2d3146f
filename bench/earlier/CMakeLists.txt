# An earlier commit's library as a module of landfall-peer. bench/build-earlier configures this.
cmake_minimum_required(VERSION 3.25)
project(earlier_landfall CXX)

set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_options(-fno-semantic-interposition)
add_subdirectory(${EARLIER_SOURCE} library EXCLUDE_FROM_ALL)

find_package(fmt REQUIRED)
add_library(module MODULE module.cpp)
target_include_directories(module PRIVATE ../../tools)
target_link_libraries(module PRIVATE landfall fmt::fmt)
# The program has today's library in it, under the same names.
target_link_options(module PRIVATE LINKER:-Bsymbolic LINKER:--exclude-libs,ALL LINKER:--no-undefined)
