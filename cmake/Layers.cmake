# One folder of src/, one target. The arguments name what the layer may use. It can name only layers
# declared before it and include only those that it links, so includes point one way.
function(landfall_layer name)
  set(beneath "")
  foreach(used IN LISTS ARGN)
    if(used MATCHES "^landfall_")
      get_target_property(layers ${used} LANDFALL_LAYERS)
      list(APPEND beneath ${layers})
    endif()
  endforeach()
  list(REMOVE_DUPLICATES beneath)
  list(JOIN beneath "," allowed)

  file(GLOB_RECURSE files CONFIGURE_DEPENDS ${name}/*pp)
  set(check ${PROJECT_SOURCE_DIR}/cmake/CheckLayer.cmake)
  set(checked ${CMAKE_CURRENT_BINARY_DIR}/${name}.checked)
  add_custom_command(OUTPUT ${checked}
    COMMAND ${CMAKE_COMMAND} -D layer=${name} -D allowed=${allowed} -P ${check}
    COMMAND ${CMAKE_COMMAND} -E touch ${checked}
    DEPENDS ${files} ${check}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMENT "Checking the includes of src/${name}"
    VERBATIM)

  add_library(landfall_${name} OBJECT ${files} ${checked})
  target_include_directories(landfall_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include .)
  target_compile_definitions(landfall_${name} PRIVATE LANDFALL_IS_BEING_BUILT)
  target_link_libraries(landfall_${name} PUBLIC ${ARGN})
  set_target_properties(landfall_${name} PROPERTIES
    LANDFALL_LAYERS "${name};${beneath}"
    POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
  target_link_libraries(landfall PRIVATE landfall_${name})
  set_property(GLOBAL APPEND PROPERTY LANDFALL_LAYER_TARGETS landfall_${name})
endfunction()
