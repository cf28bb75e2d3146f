# Whole programs for bench/gate, which builds them against earlier versions too. So they use only the
# public interface, and nothing of `landfall bench`.
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

foreach(program lsqr saves traffic)
  file(GLOB sources CONFIGURE_DEPENDS ${program}/*.cpp)
  add_executable(bench_${program} ${sources})
  target_include_directories(bench_${program} PRIVATE . ../../tools)
  target_link_libraries(bench_${program} PRIVATE landfall fmt::fmt CLI11::CLI11)
endforeach()
