landfall_test_suite()
