find_package(GTest REQUIRED)
include(GoogleTest)
landfall_precompile(common_headers GTest::gmock fmt::fmt)

# Builds the folder's *.cpp into one test program, whose tests get the folder's name as a label.
# Suites named Heavy* need minutes or many cores. They get the label `heavy`, and run alone.
# Suites named Serial* are short, but need the cores to themselves.
function(landfall_test_suite)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE
    ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(${name}_tests PRIVATE landfall GTest::gmock_main fmt::fmt ${ARGN})
  landfall_use_precompiled(common_headers ${name}_tests)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       TEST_FILTER -Heavy*:Serial* PROPERTIES LABELS ${name} TIMEOUT 600)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       TEST_FILTER Serial* PROPERTIES LABELS ${name} RUN_SERIAL ON TIMEOUT 600)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       TEST_FILTER Heavy* PROPERTIES LABELS heavy RUN_SERIAL ON TIMEOUT 900)
endfunction()

# Runs the suite's tests that match once more, with every node split among three shards.
function(landfall_repeat_with_shards)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  list(JOIN ARGN : filter)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       TEST_PREFIX WithShards. TEST_FILTER ${filter}
                       PROPERTIES LABELS ${name} TIMEOUT 600 ENVIRONMENT LANDFALL_SHARDS=3)
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite IN LISTS suites)
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
