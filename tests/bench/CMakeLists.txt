if(NOT LANDFALL_BUILD_TOOLS)
  return()
endif()
landfall_test_suite(landfall_bench)
target_compile_definitions(bench_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
add_dependencies(bench_tests landfall_cli)

add_test(NAME Comparison COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/comparison_test.py)
set_tests_properties(Comparison PROPERTIES
  LABELS bench ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/bench)
