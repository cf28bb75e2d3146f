# The thread sanitizer cannot see the synchronisation inside Debian's uninstrumented oneTBB,
# libgomp, StarPU and Open MPI, and reports every hand-over through them as a race.
if(NOT LANDFALL_BUILD_TOOLS OR LANDFALL_SANITIZE MATCHES "thread")
  return()
endif()

# Each adapter's tests are one program that runs as both ranks of a job.
foreach(adapter onetbb openmp starpu)
  if(TARGET landfall::${adapter})
    add_executable(${adapter}_tests ${adapter}_test.cpp)
    target_link_libraries(${adapter}_tests PRIVATE landfall::${adapter} GTest::gmock)
    add_test(NAME adapter.${adapter} COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:${adapter}_tests>)
    set_tests_properties(adapter.${adapter} PROPERTIES LABELS adapters TIMEOUT 600
      ENVIRONMENT "STARPU_HOME=${CMAKE_CURRENT_BINARY_DIR};STARPU_WORKERS_NOBIND=1")
  endif()
endforeach()

add_subdirectory(examples)
