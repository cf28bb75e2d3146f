if(NOT LANDFALL_BUILD_TOOLS)
  return()
endif()
landfall_test_suite(landfall_bench)
target_compile_definitions(bench_tests PRIVATE
  LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>"
  LSQR_PROGRAM="$<TARGET_FILE:bench_lsqr>"
  TRAFFIC_PROGRAM="$<TARGET_FILE:bench_traffic>")
add_dependencies(bench_tests landfall_cli bench_lsqr bench_traffic)

add_test(NAME Comparison COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/comparison_test.py)
add_test(NAME Gate COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/gate_test.py)
add_test(NAME Goodput COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/goodput_test.py)
set_tests_properties(Comparison Gate Goodput PROPERTIES
  LABELS bench ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/bench)
