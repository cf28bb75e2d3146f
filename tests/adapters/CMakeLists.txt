# The thread sanitizer cannot see the synchronisation inside Debian's uninstrumented oneTBB,
# libgomp, StarPU and Open MPI, and reports every hand-over through them as a race.
if(NOT LANDFALL_BUILD_TOOLS OR LANDFALL_SANITIZE MATCHES "thread")
  return()
endif()

# Ranks share cores here, so libgomp should not spin, nor StarPU bind its workers.
set(environment OMP_WAIT_POLICY=passive STARPU_WORKERS_NOBIND=1
                STARPU_HOME=${CMAKE_CURRENT_BINARY_DIR})
# StarPU 1.3 leaks 48 bytes for each handle that a task has waited on, and hwloc leaks at start-up.
set(starpu_environment ASAN_OPTIONS=detect_leaks=0)

# Each adapter's tests are one program that runs as both ranks of a job.
foreach(adapter onetbb openmp starpu)
  if(TARGET landfall::${adapter})
    add_executable(${adapter}_tests ${adapter}_test.cpp)
    target_link_libraries(${adapter}_tests PRIVATE landfall::${adapter} GTest::gmock)
    add_test(NAME adapter.${adapter}
             COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:${adapter}_tests>)
    set_tests_properties(adapter.${adapter} PROPERTIES LABELS adapters TIMEOUT 600
      ENVIRONMENT "${environment};${${adapter}_environment}")
  endif()
endforeach()

add_subdirectory(examples)
