landfall_test_suite(landfall_launch)
add_dependencies(launch_tests landfall_cli)
target_compile_definitions(launch_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
