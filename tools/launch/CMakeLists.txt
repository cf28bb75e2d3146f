find_package(absl REQUIRED)
find_package(Threads REQUIRED)

add_library(landfall_launch STATIC)

# One folder. The other arguments name the folders whose headers it may include.
function(launch_folder name)
  file(GLOB files CONFIGURE_DEPENDS ${name}/*pp)
  list(JOIN ARGN "," allowed)
  set(check ${PROJECT_SOURCE_DIR}/cmake/CheckLayer.cmake)
  set(checked ${CMAKE_CURRENT_BINARY_DIR}/${name}.checked)
  add_custom_command(OUTPUT ${checked}
    COMMAND ${CMAKE_COMMAND} -D layer=${name} -D allowed=${allowed} -D under=launch/ -P ${check}
    COMMAND ${CMAKE_COMMAND} -E touch ${checked}
    DEPENDS ${files} ${check}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMENT "Checking the includes of tools/launch/${name}"
    VERBATIM)
  target_sources(landfall_launch PRIVATE ${files} ${checked})
endfunction()

launch_folder(process)
launch_folder(shaping process)
launch_folder(base process)
launch_folder(link process base)
launch_folder(output process base link)
launch_folder(takeover process base link)
launch_folder(agent process base link output takeover)
launch_folder(pool process base link output takeover)
launch_folder(supervisor process base link output takeover pool)
launch_folder(commands process shaping base link output takeover agent pool supervisor)

target_include_directories(landfall_launch PUBLIC .. ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(landfall_launch PUBLIC landfall absl::flat_hash_map
  PRIVATE absl::strings fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium Threads::Threads)
