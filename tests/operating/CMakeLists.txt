landfall_test_suite(landfall_test_support landfall_status)
target_sources(operating_tests PRIVATE ../bootstrap/host.cpp ../bootstrap/joining.cpp)
target_compile_definitions(operating_tests PRIVATE LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
add_dependencies(operating_tests landfall_cli)
target_compile_definitions(operating_tests PRIVATE
  ALERT_RULES="${PROJECT_SOURCE_DIR}/examples/prometheus/alerts.yml")

find_program(PROMTOOL promtool)
if(PROMTOOL AND NOT LANDFALL_SANITIZE)
  add_test(NAME AlertRules.FireOnFaultsAndOnlyThen
           COMMAND ${PROMTOOL} test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
  set_tests_properties(AlertRules.FireOnFaultsAndOnlyThen PROPERTIES LABELS operating)
endif()
