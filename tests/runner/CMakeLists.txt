# The runner compiles this itself. The target is never built, and gives clang-tidy the flags.
add_library(delays MODULE EXCLUDE_FROM_ALL delays.c)

add_test(NAME Runner COMMAND python3 -B -m runner.runner_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
set_tests_properties(Runner PROPERTIES LABELS runner TIMEOUT 120)
