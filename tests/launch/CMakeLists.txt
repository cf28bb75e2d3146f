landfall_test_suite(landfall_launch)
add_dependencies(launch_tests landfall_cli hello)
target_compile_definitions(launch_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>"
  HELLO_PROGRAM="$<TARGET_FILE:hello>")
