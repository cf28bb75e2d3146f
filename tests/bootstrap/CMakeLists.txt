find_library(rapidcheck_library rapidcheck REQUIRED)
landfall_test_suite(landfall_test_support ${rapidcheck_library})
