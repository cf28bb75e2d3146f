landfall_test_suite(landfall_test_support)
landfall_repeat_with_shards(*ExitInsideATurn.* At/SlowRecords.PostedLast/* At/SlowRecords.FailOnly*)
add_dependencies(cluster_tests landfall_cli)
target_sources(cluster_tests PRIVATE ../bootstrap/host.cpp)

# tap.cpp stands between the library and these calls.
target_link_options(cluster_tests PRIVATE
  "LINKER:--wrap=recv,--wrap=recvmsg,--wrap=send,--wrap=sendmsg,--wrap=listen")
# true_success_test.cpp makes a rank seem loaded, and slow_record_test.cpp delays new threads.
target_link_options(cluster_tests PRIVATE
  "LINKER:--wrap=_ZN8landfall2os19cpu_time_of_processEv,--wrap=pthread_create")
# shard_turns_test.cpp holds up shards and the control thread.
target_link_options(cluster_tests PRIVATE
  "LINKER:--wrap=epoll_pwait,--wrap=eventfd_write,--wrap=timerfd_settime")

# Hundreds of busy processes on two cores would starve any test beside them. Each round of
# ManyAtOnce waits for many threads in turn, so under a sanitizer it needs free cores to be in time.
set(serial ${CMAKE_CURRENT_BINARY_DIR}/serial_tests.cmake)
file(WRITE ${serial}
  "set_tests_properties(DenseStart.OnTwoCoresLosesNobody At/SlowRecords.ManyAtOnce/Sender
     At/SlowRecords.ManyAtOnce/Receiver PROPERTIES RUN_SERIAL ON)\n")
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${serial})
