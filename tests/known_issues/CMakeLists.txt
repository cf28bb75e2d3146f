# These tests show bugs that are still open. A sanitizer would only add time and other symptoms.
if(LANDFALL_SANITIZE OR NOT LANDFALL_BUILD_TOOLS)
  return()
endif()

landfall_test_suite(landfall_test_support landfall_sim)
target_sources(known_issues_tests PRIVATE
  ../bootstrap/host.cpp ../bootstrap/joining.cpp
  ../cluster/hung_file.cpp ../cluster/locked_address_space.cpp
  ../cluster/resources.cpp ../cluster/traffic.cpp
  ../sim/scripts/script.cpp)

# tests/adapters builds this where OpenMP is installed. Elsewhere its test is skipped.
if(TARGET plugin_cores)
  add_dependencies(known_issues_tests plugin_cores)
endif()
target_compile_definitions(known_issues_tests PRIVATE
  LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>" PROGRAMS_FOLDER="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(known_issues_tests landfall_cli)
