# The OpenMP tests run on each runtime that is installed, linked in each way that programs use.

# Runs the tests in openmp/, as the program ${name}_tests.
function(landfall_openmp_test name source)
  set(${name}_environment OMP_CANCELLATION=true)
  landfall_adapter_test(${name} "${source}" ${ARGN})
  set_target_properties(${name}_tests PROPERTIES LINKER_LANGUAGE CXX)
endfunction()

# Runs one check of openmp_cores.cpp on two ranks. Further arguments are for its environment.
function(landfall_openmp_check runtime check threads)
  add_test(NAME adapter.${runtime}.${check}
           COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:${runtime}_cores> ${check})
  set_tests_properties(adapter.${runtime}.${check} PROPERTIES LABELS adapters TIMEOUT 300
    ENVIRONMENT "OMP_WAIT_POLICY=passive;OMP_NUM_THREADS=${threads};${ARGN}")
endfunction()

# Has `loader`, which is built from openmp_loader.cpp, run a plug-in that shows only its `main`.
function(landfall_openmp_plugin loader objects)
  add_library(${loader}_module MODULE)
  target_link_libraries(${loader}_module PRIVATE ${objects})
  file(CONFIGURE OUTPUT openmp_plugin.map CONTENT "{ global: main; local: *; };")
  target_link_options(${loader}_module PRIVATE
    LINKER:--version-script=${CMAKE_CURRENT_BINARY_DIR}/openmp_plugin.map)
  target_link_libraries(${loader} PRIVATE landfall::openmp ${CMAKE_DL_LIBS})
  target_compile_definitions(${loader} PRIVATE PLUGIN="$<TARGET_FILE:${loader}_module>")
  add_dependencies(${loader} ${loader}_module)
endfunction()

set(openmp_test_sources openmp/main.cpp openmp/cancel_test.cpp openmp/closures_test.cpp
                        openmp/numbers_test.cpp openmp/queue_test.cpp openmp/tasks_test.cpp
                        openmp/waits_test.cpp)
add_library(openmp_test OBJECT ${openmp_test_sources})
add_library(openmp_cores OBJECT openmp_cores.cpp)
foreach(name openmp_test openmp_cores)
  set_target_properties(${name} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_link_libraries(${name} PRIVATE landfall::openmp)
endforeach()
target_link_libraries(openmp_test PRIVATE GTest::gmock)

landfall_openmp_test(openmp "" openmp_test)
add_test(NAME adapter.openmp.no_cancellation
         COMMAND landfall_cli run -n 2 -- $<TARGET_FILE:openmp_tests>)
set_tests_properties(adapter.openmp.no_cancellation PROPERTIES LABELS adapters TIMEOUT 600
  ENVIRONMENT "${environment}" ENVIRONMENT_MODIFICATION OMP_CANCELLATION=unset:)
landfall_openmp_test(openmp_plugin openmp_loader.cpp)
landfall_openmp_plugin(openmp_plugin_tests openmp_test)
find_library(LANDFALL_STATIC_LIBGOMP libgomp.a HINTS ${CMAKE_CXX_IMPLICIT_LINK_DIRECTORIES})
if(LANDFALL_STATIC_LIBGOMP AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  landfall_openmp_test(static_libgomp $<TARGET_OBJECTS:openmp_test>
                       landfall ${LANDFALL_STATIC_LIBGOMP})
endif()

add_executable(libgomp_cores)
target_link_libraries(libgomp_cores PRIVATE openmp_cores)
landfall_openmp_check(libgomp lowered 3)
landfall_openmp_check(libgomp worker-cores 1 "OMP_PLACES=threads(1)")
add_executable(plugin_cores openmp_loader.cpp)  # For tests/known_issues.
landfall_openmp_plugin(plugin_cores openmp_cores)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Its own copy of the one file with assembly takes the place of the library's.
  add_executable(intel_syntax_cores ${PROJECT_SOURCE_DIR}/src/os/affinity.cpp)
  target_include_directories(intel_syntax_cores PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(intel_syntax_cores PRIVATE -masm=intel)
  target_link_libraries(intel_syntax_cores PRIVATE openmp_cores landfall)
  landfall_openmp_check(intel_syntax worker-cores 1 "OMP_PLACES=threads(1)")
endif()

add_executable(openmp_binding openmp_binding.cpp)
target_link_libraries(openmp_binding PRIVATE landfall::openmp GTest::gtest_main)
add_test(NAME adapter.openmp.binding COMMAND openmp_binding)
set_tests_properties(adapter.openmp.binding PROPERTIES LABELS adapters TIMEOUT 120
  ENVIRONMENT OMP_PLACES=threads)

# The same with Clang and LLVM's runtime. Set LANDFALL_CLANG and LANDFALL_LIBOMP to try others.
find_program(LANDFALL_CLANG clang++)
if(LANDFALL_CLANG)
  execute_process(COMMAND ${LANDFALL_CLANG} -print-resource-dir
                  OUTPUT_VARIABLE clang_resources OUTPUT_STRIP_TRAILING_WHITESPACE)
  find_library(LANDFALL_LIBOMP omp HINTS ${clang_resources}/../..)
endif()
if(NOT LANDFALL_LIBOMP)
  message(STATUS "No tests on LLVM's OpenMP runtime: clang or libomp is not installed")
  return()
endif()

# Compiles `file` with Clang, and appends the object to the list that `objects` names.
function(landfall_libomp_object objects file)
  get_filename_component(name ${file} NAME_WE)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/${file})
  set(object ${CMAKE_CURRENT_BINARY_DIR}/libomp_${name}.o)
  set(${objects} ${${objects}} ${object} PARENT_SCOPE)
  add_custom_command(OUTPUT ${object}
    COMMAND ${LANDFALL_CLANG} -std=c++20 -O1 -fPIE -fopenmp=libomp -Wall -Wextra -MD
            -MF ${object}.d -I${PROJECT_SOURCE_DIR}/include
            -I${PROJECT_SOURCE_DIR}/adapters/include -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
endfunction()

foreach(file ${openmp_test_sources})
  landfall_libomp_object(libomp_test_objects ${file})
endforeach()
landfall_openmp_test(libomp "${libomp_test_objects}" landfall ${LANDFALL_LIBOMP})
# libomp 14 polls with sched_yield in a region that has had tasks, so any busy neighbour starves it.
set_tests_properties(adapter.libomp PROPERTIES RUN_SERIAL ON)

landfall_libomp_object(libomp_cores_objects openmp_cores.cpp)
add_executable(libomp_cores ${libomp_cores_objects})
target_link_libraries(libomp_cores PRIVATE landfall ${LANDFALL_LIBOMP})
set_target_properties(libomp_cores PROPERTIES LINKER_LANGUAGE CXX)
landfall_openmp_check(libomp lowered 3)
landfall_openmp_check(libomp caller-cores 1 OMP_PLACES=threads)
landfall_openmp_check(libomp own-cores 1 OMP_PLACES=threads)
