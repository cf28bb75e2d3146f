# Only the program is instrumented, as when it links an installed Landfall. Any report fails it.
if(LANDFALL_SANITIZE OR NOT LANDFALL_BUILD_TOOLS)
  return()
endif()

foreach(name program ring)
  add_executable(sanitized_${name} ${name}.cpp)
  target_compile_options(sanitized_${name} PRIVATE -fsanitize=thread)
  target_link_libraries(sanitized_${name} PRIVATE landfall -fsanitize=thread)
endforeach()

set(run landfall_cli run -n 2 -- $<TARGET_FILE:sanitized_program>)
add_test(NAME ThreadSanitizer.ReportsNothingInACorrectProgram COMMAND ${run})
add_test(NAME ThreadSanitizer.ReportsNothingWithCooperatingWorkers COMMAND ${run} cooperate)
set(run landfall_cli run -n 4 -- $<TARGET_FILE:sanitized_ring>)
add_test(NAME ThreadSanitizer.ReportsNothingOnUrgentChannels COMMAND ${run})
add_test(NAME ThreadSanitizer.ReportsNothingWithShards COMMAND ${run})
set_tests_properties(ThreadSanitizer.ReportsNothingWithShards
                     PROPERTIES ENVIRONMENT LANDFALL_SHARDS=3)
set_tests_properties(ThreadSanitizer.ReportsNothingInACorrectProgram
                     ThreadSanitizer.ReportsNothingWithCooperatingWorkers
                     ThreadSanitizer.ReportsNothingOnUrgentChannels
                     ThreadSanitizer.ReportsNothingWithShards
                     PROPERTIES LABELS sanitized TIMEOUT 120)
