# What the layers above the C++ interface cost. Each file is a program for `landfall run`.
find_package(CLI11 REQUIRED)

foreach(name IN ITEMS c_interface collectives partition store)
  add_executable(bench_${name} ${name}.cpp)
  target_include_directories(bench_${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(bench_${name} PRIVATE landfall landfall_common fmt::fmt CLI11::CLI11)
endforeach()
