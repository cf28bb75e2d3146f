landfall_test_suite(landfall_test_support ${CMAKE_DL_LIBS})
