# The runner compiles this itself. The target is never built, and gives clang-tidy the flags.
add_library(delays MODULE EXCLUDE_FROM_ALL delays.c)
