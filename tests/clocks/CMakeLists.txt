landfall_test_suite(landfall_test_support)

# The tests move the boot clock and the wall clock, as a host's suspension does.
target_link_options(clocks_tests PRIVATE "LINKER:--wrap=clock_gettime")
