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

foreach(adapter onetbb openmp starpu)
  if(TARGET landfall::${adapter})
    landfall_adapter_test(${adapter} ${adapter}_test.cpp landfall::${adapter})
  endif()
endforeach()

if(TARGET landfall::onetbb)
  add_executable(onetbb_stacks onetbb_stacks_test.cpp)
  target_link_libraries(onetbb_stacks PRIVATE landfall::onetbb GTest::gtest_main)
  add_test(NAME adapter.onetbb.stacks COMMAND onetbb_stacks)
  set_tests_properties(adapter.onetbb.stacks PROPERTIES LABELS adapters TIMEOUT 600)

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

  add_executable(starpu_restart starpu_restart.cpp)
  target_link_libraries(starpu_restart PRIVATE landfall::starpu GTest::gtest_main)
  add_test(NAME adapter.starpu.restart
           COMMAND landfall_cli run -n 2 --restart --max-restarts 1 -- $<TARGET_FILE:starpu_restart>)
  set_tests_properties(adapter.starpu.restart PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT "${environment};${starpu_environment};STARPU_HOSTNAME=restart;STARPU_NCPU=1")
endif()

function(landfall_cancellation_test name source)
  add_executable(${name}_cancellation ${source})
  target_link_libraries(${name}_cancellation PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  set_target_properties(${name}_cancellation PROPERTIES LINKER_LANGUAGE CXX)
  add_test(NAME adapter.${name}.cancellation COMMAND ${name}_cancellation)
  set_tests_properties(adapter.${name}.cancellation PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT OMP_CANCELLATION=true)
endfunction()

# Runs one of openmp_uses.cpp on two ranks. Further arguments are for its environment.
function(landfall_openmp_use runtime use threads)
  add_test(NAME adapter.${runtime}.${use}
           COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:${runtime}_uses> ${use})
  set_tests_properties(adapter.${runtime}.${use} PROPERTIES LABELS adapters TIMEOUT 300
    ENVIRONMENT "OMP_WAIT_POLICY=passive;OMP_NUM_THREADS=${threads};${ARGN}")
endfunction()

if(TARGET landfall::openmp)
  add_library(openmp_uses OBJECT openmp_uses.cpp)
  set_target_properties(openmp_uses PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_link_libraries(openmp_uses PRIVATE landfall::openmp)
  add_executable(libgomp_uses)
  target_link_libraries(libgomp_uses PRIVATE openmp_uses)

  # The same as a plug-in that shows only its `main`.
  add_library(openmp_plugin MODULE)
  target_link_libraries(openmp_plugin PRIVATE openmp_uses)
  file(CONFIGURE OUTPUT openmp_plugin.map CONTENT "{ global: main; local: *; };")
  target_link_options(openmp_plugin PRIVATE
    LINKER:--version-script=${CMAKE_CURRENT_BINARY_DIR}/openmp_plugin.map)
  add_executable(plugin_uses openmp_loader.cpp)
  target_link_libraries(plugin_uses PRIVATE landfall::openmp ${CMAKE_DL_LIBS})
  target_compile_definitions(plugin_uses PRIVATE PLUGIN="$<TARGET_FILE:openmp_plugin>")
  add_dependencies(plugin_uses openmp_plugin)
  landfall_openmp_use(plugin cancel 2 OMP_CANCELLATION=true)

  # And with a static runtime, for tests/known_issues.
  find_library(LANDFALL_STATIC_LIBGOMP libgomp.a HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES})
  if(LANDFALL_STATIC_LIBGOMP AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    add_executable(static_uses $<TARGET_OBJECTS:openmp_uses>)
    target_link_libraries(static_uses PRIVATE landfall ${LANDFALL_STATIC_LIBGOMP})
  endif()

  foreach(use dependence update unadmitted slow-peer)
    landfall_openmp_use(libgomp ${use} 1)
  endforeach()
  landfall_openmp_use(libgomp lowered 3)
  landfall_openmp_use(libgomp priority 1 OMP_MAX_TASK_PRIORITY=9)
  landfall_openmp_use(libgomp cancel 2 OMP_CANCELLATION=true)
  landfall_openmp_use(libgomp host-cancels 2 OMP_CANCELLATION=true)
  landfall_openmp_use(libgomp group-around-single 2 OMP_CANCELLATION=true)
  landfall_openmp_use(libgomp worker-cores 1 "OMP_PLACES=threads(1)")
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    # Its own copy of the one file with assembly takes the place of the library's.
    add_executable(intel_syntax_uses ${PROJECT_SOURCE_DIR}/src/os/affinity.cpp)
    target_include_directories(intel_syntax_uses PRIVATE ${PROJECT_SOURCE_DIR}/src)
    target_compile_options(intel_syntax_uses PRIVATE -masm=intel)
    target_link_libraries(intel_syntax_uses PRIVATE openmp_uses landfall)
    landfall_openmp_use(intel_syntax worker-cores 1 "OMP_PLACES=threads(1)")
  endif()
  landfall_cancellation_test(openmp openmp_cancellation.cpp landfall::openmp)
  add_executable(openmp_binding openmp_binding.cpp)
  target_link_libraries(openmp_binding PRIVATE landfall::openmp GTest::gtest_main)
  add_test(NAME adapter.openmp.binding COMMAND openmp_binding)
  set_tests_properties(adapter.openmp.binding PROPERTIES LABELS adapters TIMEOUT 120
    ENVIRONMENT OMP_PLACES=threads)
endif()

# The OpenMP tests again, on LLVM's runtime. Only clang can compile detached tasks for it.
find_program(LANDFALL_CLANG clang++)
if(LANDFALL_CLANG)
  execute_process(COMMAND ${LANDFALL_CLANG} -print-resource-dir
                  OUTPUT_VARIABLE clang_resources OUTPUT_STRIP_TRAILING_WHITESPACE)
  find_library(LANDFALL_LIBOMP omp HINTS ${clang_resources}/../..)
endif()
if(LANDFALL_LIBOMP)
  foreach(name test cancellation uses)
    set(source ${CMAKE_CURRENT_SOURCE_DIR}/openmp_${name}.cpp)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/libomp_${name}.o)
    add_custom_command(OUTPUT ${object}
      COMMAND ${LANDFALL_CLANG} -std=c++20 -O1 -fPIE -fopenmp=libomp -Wall -Wextra -MD
              -MF ${object}.d -I${PROJECT_SOURCE_DIR}/include
              -I${PROJECT_SOURCE_DIR}/adapters/include -c ${source} -o ${object}
      DEPENDS ${source}
      DEPFILE ${object}.d
      VERBATIM)
  endforeach()
  landfall_cancellation_test(libomp ${CMAKE_CURRENT_BINARY_DIR}/libomp_cancellation.o
                             landfall ${LANDFALL_LIBOMP})
  landfall_adapter_test(libomp ${CMAKE_CURRENT_BINARY_DIR}/libomp_test.o
                        landfall ${LANDFALL_LIBOMP})
  set_target_properties(libomp_tests PROPERTIES LINKER_LANGUAGE CXX)
  # libomp polls with sched_yield while tasks are pending, so any busy neighbour starves it.
  set_tests_properties(adapter.libomp PROPERTIES RUN_SERIAL ON)

  add_executable(libomp_uses ${CMAKE_CURRENT_BINARY_DIR}/libomp_uses.o)
  target_link_libraries(libomp_uses PRIVATE landfall ${LANDFALL_LIBOMP})
  set_target_properties(libomp_uses PROPERTIES LINKER_LANGUAGE CXX)
  landfall_openmp_use(libomp reduction 1)
  landfall_openmp_use(libomp lowered 3)
  landfall_openmp_use(libomp group-around-single 2 OMP_CANCELLATION=true)
  landfall_openmp_use(libomp caller-cores 1 OMP_PLACES=threads)
  landfall_openmp_use(libomp own-cores 1 OMP_PLACES=threads)
  landfall_openmp_use(libomp many-dependences 4)
  set_tests_properties(adapter.libomp.many-dependences PROPERTIES RUN_SERIAL ON TIMEOUT 600)
else()
  message(STATUS "No tests on LLVM's OpenMP runtime: clang or libomp is not installed")
endif()

add_subdirectory(examples)
