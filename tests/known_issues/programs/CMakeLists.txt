# A test whose program cannot be built on this machine is skipped.
function(known_issue_program name source)
  add_executable(known_${name} ${source})
  target_link_libraries(known_${name} PRIVATE ${ARGN})
  add_dependencies(known_issues_tests known_${name})
endfunction()

if(TARGET landfall::onetbb)
  known_issue_program(onetbb onetbb.cpp landfall::onetbb)
endif()

if(TARGET landfall::openmp)
  known_issue_program(libgomp openmp.cpp landfall::openmp)
endif()

# tests/adapters has looked for these.
if(LANDFALL_LIBOMP)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/openmp.cpp)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/libomp.o)
  add_custom_command(OUTPUT ${object}
    COMMAND ${LANDFALL_CLANG} -std=c++20 -O1 -fPIE -fopenmp=libomp -MD -MF ${object}.d
            -I${PROJECT_SOURCE_DIR}/include -I${PROJECT_SOURCE_DIR}/adapters/include
            -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
  known_issue_program(libomp ${object} landfall ${LANDFALL_LIBOMP})
  set_target_properties(known_libomp PROPERTIES LINKER_LANGUAGE CXX)
endif()
