if(NOT LANDFALL_BUILD_TOOLS)
  return()
endif()
find_package(rapidcheck REQUIRED)
landfall_test_suite(landfall_replay landfall_test_support rapidcheck)
target_compile_definitions(replay_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>"
  RELEASED_FILES="${CMAKE_CURRENT_SOURCE_DIR}/release-0.1.0")
add_dependencies(replay_tests landfall_cli)
