function(landfall_compile_as_library target)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/include .)
  set_target_properties(${target} PROPERTIES
    POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
endfunction()

landfall_precompile(library_headers fmt::fmt)
if(TARGET library_headers)
  landfall_compile_as_library(library_headers_object)
endif()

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
  landfall_compile_as_library(landfall_${name})
  landfall_use_precompiled(library_headers landfall_${name})
  target_link_libraries(landfall_${name} PUBLIC ${ARGN})
  set_target_properties(landfall_${name} PROPERTIES LANDFALL_LAYERS "${name};${beneath}")
  if(TARGET library_headers)  # It holds two of our own headers, which GCC's lists then leave out.
    set_source_files_properties(${files} PROPERTIES
      OBJECT_DEPENDS ${precompiled_results}/library_headers.hpp.gch)
  endif()
  target_link_libraries(landfall PRIVATE landfall_${name})
  set_property(GLOBAL APPEND PROPERTY LANDFALL_LAYER_TARGETS landfall_${name})
endfunction()
