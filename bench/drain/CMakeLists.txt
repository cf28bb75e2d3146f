find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_executable(bench_drain main.cpp)
target_include_directories(bench_drain PRIVATE ../programs)
target_link_libraries(bench_drain PRIVATE landfall fmt::fmt CLI11::CLI11)
