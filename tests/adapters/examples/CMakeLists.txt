landfall_test_suite(landfall_launch)
target_compile_definitions(examples_tests PRIVATE PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
foreach(example hello onetbb_example openmp_example starpu_example tomography
                from_mpi_before from_mpi_mixed from_mpi_after)
  if(TARGET ${example})
    add_dependencies(examples_tests ${example})
  endif()
endforeach()
add_dependencies(examples_tests landfall_cli)
