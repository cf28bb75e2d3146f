landfall_test_suite(landfall_test_support)

# The tests move the clocks, as a host's suspension does, or hide a pause from them.
target_link_options(clocks_tests PRIVATE
  "LINKER:--wrap=clock_gettime,--wrap=timerfd_settime,--wrap=_ZNSt6chrono3_V212steady_clock3nowEv")
