find_package(absl REQUIRED)
landfall_test_suite(landfall_test_support absl::strings)
target_compile_definitions(membership_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
add_dependencies(membership_tests landfall_cli)
target_compile_definitions(membership_tests
                           PRIVATE LANDFALL_STORED_LOG="${CMAKE_CURRENT_SOURCE_DIR}/log_of_0.4")
