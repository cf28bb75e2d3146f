landfall_test_suite(landfall_test_support)
target_compile_definitions(checkpoint_tests PRIVATE
  RELEASED_FILES="${CMAKE_CURRENT_SOURCE_DIR}/format-1")
