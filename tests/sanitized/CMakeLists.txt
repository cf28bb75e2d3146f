# Only the program is instrumented, as when it links an installed Landfall. Any report fails it.
if(LANDFALL_SANITIZE OR NOT LANDFALL_BUILD_TOOLS)
  return()
endif()

add_executable(sanitized_program program.cpp)
target_compile_options(sanitized_program PRIVATE -fsanitize=thread)
target_link_libraries(sanitized_program PRIVATE landfall -fsanitize=thread)

set(run landfall_cli run -n 2 -- $<TARGET_FILE:sanitized_program>)
add_test(NAME ThreadSanitizer.ReportsNothingInACorrectProgram COMMAND ${run})
add_test(NAME ThreadSanitizer.ReportsNothingWithCooperatingWorkers COMMAND ${run} cooperate)
set_tests_properties(ThreadSanitizer.ReportsNothingInACorrectProgram
                     ThreadSanitizer.ReportsNothingWithCooperatingWorkers
                     PROPERTIES LABELS sanitized TIMEOUT 120)
