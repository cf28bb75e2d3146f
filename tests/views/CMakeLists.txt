find_package(absl REQUIRED)
landfall_test_suite(landfall_test_support absl::strings)
target_compile_definitions(views_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
add_dependencies(views_tests landfall_cli)
