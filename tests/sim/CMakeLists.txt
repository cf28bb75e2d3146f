find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS world/*.cpp checkers/*.cpp scenario/*.cpp views/*.cpp)
add_library(landfall_sim STATIC ${sources} rogue.cpp run.cpp)
target_include_directories(landfall_sim PUBLIC ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_sim PUBLIC landfall landfall_common fmt::fmt)

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE landfall_sim CLI11::CLI11)

add_subdirectory(seeds)
add_subdirectory(scripts)
if(TARGET landfall_cli)
  add_subdirectory(plane)
  add_subdirectory(jobs)
  add_subdirectory(launcher)
  add_subdirectory(launches)
endif()
