if(NOT LANDFALL_BUILD_TOOLS)
  return()
endif()

landfall_test_suite(landfall_chaos landfall_launch)
add_dependencies(chaos_tests landfall_cli)
target_compile_definitions(chaos_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
