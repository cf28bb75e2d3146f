landfall_test_suite(landfall_test_support)
landfall_repeat_with_shards(AtOnceBetweenRanks.* CancelAmongPeers.* SeveralSources.* SubscriptionRanges.* OpenOffers.*)

# Registering such a destructor takes the loader's lock, so `join` would hang inside `dlopen`.
add_test(NAME Library.HasNoThreadLocalWithADestructor
         COMMAND ${CMAKE_NM} --undefined-only $<TARGET_FILE:landfall>)
set_tests_properties(Library.HasNoThreadLocalWithADestructor PROPERTIES
                     LABELS api FAIL_REGULAR_EXPRESSION __cxa_thread_atexit)
