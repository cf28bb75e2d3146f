file(GLOB sources CONFIGURE_DEPENDS system/*.cpp job/*.cpp)
add_library(landfall_launcher_sim OBJECT ${sources})
target_link_libraries(landfall_launcher_sim PUBLIC landfall_plane CLI11::CLI11)
target_sources(landfall_launcher_sim INTERFACE $<TARGET_OBJECTS:landfall_plane>
  "$<FILTER:$<TARGET_OBJECTS:landfall_cli>,INCLUDE,/(run|pool)[.]cpp>")
landfall_simulate_calls(landfall_launcher_sim system)

# system/stand_ins.cpp replaces single functions, and the rest of their files stays.
set(statics ${CMAKE_CURRENT_SOURCE_DIR}/system/statics.ld)
target_link_options(landfall_launcher_sim INTERFACE
  LINKER:--allow-multiple-definition "LINKER:--script=${statics}")
set_property(TARGET landfall_launcher_sim PROPERTY INTERFACE_LINK_DEPENDS ${statics})

add_executable(simulate-launcher main.cpp)
target_link_libraries(simulate-launcher PRIVATE landfall_launcher_sim)
