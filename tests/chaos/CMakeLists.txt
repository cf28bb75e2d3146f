if(NOT LANDFALL_BUILD_TOOLS)
  return()
endif()

landfall_test_suite(landfall_chaos landfall_launch)
add_dependencies(chaos_tests landfall_cli)
target_compile_definitions(chaos_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")

# A sanitizer's runtime must be the first library of a process, so none can be preloaded.
if(NOT LANDFALL_SANITIZE)
  add_library(stepping_clock MODULE stepping_clock.c)
  add_test(NAME Chaos.IsNotMisledByStepsOfTheWallClock
           COMMAND landfall_cli chaos --faults=none --seed=1 --seconds=2 --ranks=3 --messages=2000
                   --bytes=10000000)
  set_tests_properties(Chaos.IsNotMisledByStepsOfTheWallClock PROPERTIES LABELS chaos TIMEOUT 120
    ENVIRONMENT LD_PRELOAD=$<TARGET_FILE:stepping_clock>)
endif()
