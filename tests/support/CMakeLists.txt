file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(landfall_test_support STATIC ${sources})
target_include_directories(landfall_test_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(landfall_test_support
  PUBLIC landfall landfall_common landfall_launch GTest::gmock fmt::fmt)
landfall_use_precompiled(common_headers landfall_test_support)
