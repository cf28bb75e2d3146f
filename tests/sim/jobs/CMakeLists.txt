landfall_test_suite(landfall_plane)
target_sources(jobs_tests PRIVATE ../../known_issues/known_issue.cpp)
