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
function(landfall_adapter_test name source)
  add_executable(${name}_tests ${source})
  target_link_libraries(${name}_tests PRIVATE GTest::gmock ${ARGN})
  add_test(NAME adapter.${name} COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:${name}_tests>)
  set_tests_properties(adapter.${name} PROPERTIES LABELS adapters TIMEOUT 600
    ENVIRONMENT "${environment};${${name}_environment}")
endfunction()

if(TARGET landfall::starpu)
  landfall_adapter_test(starpu starpu_test.cpp landfall::starpu)
endif()

if(TARGET landfall::onetbb)
  add_library(onetbb_main OBJECT onetbb_main.cpp)
  target_link_libraries(onetbb_main PUBLIC GTest::gmock landfall::onetbb)
  foreach(name onetbb onetbb_graphs onetbb_waits)
    landfall_adapter_test(${name} ${name}_test.cpp onetbb_main)
  endforeach()

  foreach(name stacks stalls)
    add_executable(onetbb_${name} onetbb_${name}_test.cpp)
    target_link_libraries(onetbb_${name} PRIVATE landfall::onetbb GTest::gtest_main)
    add_test(NAME adapter.onetbb.${name} COMMAND onetbb_${name})
    set_tests_properties(adapter.onetbb.${name} PROPERTIES LABELS adapters TIMEOUT 600)
  endforeach()

  # Its waiting threads spin.
  set_tests_properties(adapter.onetbb.stalls PROPERTIES PROCESSORS 3)

  add_executable(onetbb_exit onetbb_exit.cpp)
  target_link_libraries(onetbb_exit PRIVATE landfall::onetbb)
  # These end with tasks queued, in memory of oneTBB's that the leak checker does not search.
  set(with_tasks_left task task_with_a_static_node main_beside_suspends callback_under_a_host)
  foreach(caller main callback mains_task ${with_tasks_left})
    add_test(NAME adapter.onetbb.exit_from_${caller} COMMAND onetbb_exit ${caller})
    set_tests_properties(adapter.onetbb.exit_from_${caller} PROPERTIES LABELS adapters TIMEOUT 120)
    if(caller IN_LIST with_tasks_left)
      set_tests_properties(adapter.onetbb.exit_from_${caller} PROPERTIES
        ENVIRONMENT ASAN_OPTIONS=detect_leaks=0)
    endif()
  endforeach()

  add_test(NAME adapter.onetbb.without_exceptions
           COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fno-exceptions -fsyntax-only -xc++
                   "-I$<JOIN:$<TARGET_PROPERTY:onetbb_exit,INCLUDE_DIRECTORIES>,;-I>"
                   ${PROJECT_SOURCE_DIR}/adapters/include/landfall/adapters/onetbb.hpp
           COMMAND_EXPAND_LISTS)
  set_tests_properties(adapter.onetbb.without_exceptions PROPERTIES LABELS adapters TIMEOUT 300)
endif()

if(TARGET landfall::starpu)
  # It finds Landfall itself in the test program.
  add_library(starpu_library SHARED starpu_library.cpp)
  target_include_directories(starpu_library PRIVATE
    $<TARGET_PROPERTY:landfall::starpu,INTERFACE_INCLUDE_DIRECTORIES>)
  set_target_properties(starpu_library PROPERTIES
    CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
  target_link_libraries(starpu_tests PRIVATE starpu_library)

  add_executable(starpu_failure starpu_failure.cpp)
  target_link_libraries(starpu_failure PRIVATE landfall::starpu GTest::gtest_main)
  add_test(NAME adapter.starpu.failure COMMAND starpu_failure)
  set_tests_properties(adapter.starpu.failure PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT "${environment};${starpu_environment};STARPU_HOSTNAME=failure;STARPU_NCPU=1")

  add_executable(starpu_cores starpu_cores.cpp)
  target_link_libraries(starpu_cores PRIVATE landfall::starpu GTest::gmock_main)
  add_test(NAME adapter.starpu.cores COMMAND starpu_cores)
  set_tests_properties(adapter.starpu.cores PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT "STARPU_HOME=${CMAKE_CURRENT_BINARY_DIR};${starpu_environment};STARPU_HOSTNAME=cores")

  add_executable(starpu_restart starpu_restart.cpp)
  target_link_libraries(starpu_restart PRIVATE landfall::starpu GTest::gtest_main)
  add_test(NAME adapter.starpu.restart
           COMMAND landfall_cli run -n 2 --restart --max-restarts 1 -- $<TARGET_FILE:starpu_restart>)
  set_tests_properties(adapter.starpu.restart PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT "${environment};${starpu_environment};STARPU_HOSTNAME=restart;STARPU_NCPU=1")
endif()

if(TARGET landfall::openmp)
  include(OpenMp.cmake)
endif()

add_subdirectory(examples)
