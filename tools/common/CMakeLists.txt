# What the tools, the benchmarks and the tests share. The library does not use it.
add_library(landfall_common STATIC pattern.cpp)
target_include_directories(landfall_common PUBLIC ..)
