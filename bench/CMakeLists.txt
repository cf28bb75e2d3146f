# The benchmarks, on the public interface alone:
# harness <- fat <- floors <- scenarios <- driver <- peers.
find_package(Boost 1.74 REQUIRED)
find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS harness/*.cpp fat/*.cpp floors/*.cpp scenarios/*.cpp driver/*.cpp)
add_library(landfall_bench STATIC ${sources})
target_include_directories(landfall_bench PUBLIC ..)
target_link_libraries(landfall_bench
  PUBLIC landfall_replay landfall_launch CLI11::CLI11
  PRIVATE Boost::headers PkgConfig::isal)

# The peers are linked into one program of their own, which only bench/build-peers asks for.
set(LANDFALL_PEERS "" CACHE PATH "Where Open MPI, UCX and ZeroMQ are installed, for bench/compare")
if(LANDFALL_PEERS)
  find_package(absl REQUIRED)
  file(GLOB sources CONFIGURE_DEPENDS peers/*.cpp)
  add_executable(landfall-peer EXCLUDE_FROM_ALL ${sources})

  target_include_directories(landfall-peer SYSTEM PRIVATE ${LANDFALL_PEERS}/include)
  target_compile_definitions(landfall-peer PRIVATE
    OMPI_SKIP_MPICXX LANDFALL_MPIRUN="${LANDFALL_PEERS}/bin/mpirun")
  target_link_libraries(landfall-peer PRIVATE landfall_bench absl::flat_hash_map ${CMAKE_DL_LIBS}
    ${LANDFALL_PEERS}/lib/libmpi.so ${LANDFALL_PEERS}/lib/libucp.so
    ${LANDFALL_PEERS}/lib/libucs.so ${LANDFALL_PEERS}/lib/libzmq.so)
endif()
