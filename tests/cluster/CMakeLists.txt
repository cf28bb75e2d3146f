landfall_test_suite(landfall_test_support)

# tap.cpp stands between the library and these calls.
target_link_options(cluster_tests PRIVATE
  "LINKER:--wrap=recv,--wrap=recvmsg,--wrap=send,--wrap=sendmsg,--wrap=listen")
