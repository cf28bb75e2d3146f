landfall_test_suite(landfall_test_support)
get_target_property(sources checkpoint_tests SOURCES)
list(FILTER sources EXCLUDE REGEX "/program/[a-z]+.cpp$")
set_target_properties(checkpoint_tests PROPERTIES SOURCES "${sources}")

add_executable(checkpoint_saver program/saver.cpp file_hook.cpp)
target_include_directories(checkpoint_saver PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(checkpoint_saver PRIVATE landfall)

add_executable(checkpoint_changer program/changer.cpp)
target_link_libraries(checkpoint_changer PRIVATE landfall)

foreach(target checkpoint_tests checkpoint_saver)
  target_link_options(${target} PRIVATE
    LINKER:--wrap=open,--wrap=read,--wrap=write,--wrap=fsync,--wrap=close,--wrap=rename)
endforeach()
add_dependencies(checkpoint_tests checkpoint_changer checkpoint_saver landfall_cli)
target_compile_definitions(checkpoint_tests PRIVATE
  RELEASED_FILES="${CMAKE_CURRENT_SOURCE_DIR}"
  CHANGER_PROGRAM="$<TARGET_FILE:checkpoint_changer>"
  SAVER_PROGRAM="$<TARGET_FILE:checkpoint_saver>"
  LANDFALL_COMMAND="$<TARGET_FILE:landfall_cli>")
