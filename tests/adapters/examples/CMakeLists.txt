landfall_test_suite(landfall_launch)
target_sources(examples_tests PRIVATE ${PROJECT_SOURCE_DIR}/examples/tomography/writer.cpp)
target_compile_definitions(examples_tests PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
foreach(example hello rays survivor onetbb_example openmp_example starpu_example tomography
                from_mpi_before from_mpi_mixed from_mpi_after)
  if(TARGET ${example})
    add_dependencies(examples_tests ${example})
  endif()
endforeach()
add_dependencies(examples_tests landfall_cli)

add_test(NAME examples.debug_containers_do_not_link
         COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -D_GLIBCXX_DEBUG -I${PROJECT_SOURCE_DIR}/include
                 ${PROJECT_SOURCE_DIR}/examples/hello.cpp $<TARGET_FILE:landfall> -o mixed_hello)
set_tests_properties(examples.debug_containers_do_not_link PROPERTIES LABELS examples TIMEOUT 300
  PASS_REGULAR_EXPRESSION "join.abi:glibcxx_debug")
