landfall_test_suite(landfall_launcher_sim)
target_sources(launches_tests PRIVATE ../../known_issues/known_issue.cpp)
