# A test whose program cannot be built on this machine is skipped.
function(known_issue_program name source)
  add_executable(known_${name} ${source})
  target_link_libraries(known_${name} PRIVATE ${ARGN})
  add_dependencies(known_issues_tests known_${name})
endfunction()

if(TARGET landfall::onetbb)
  known_issue_program(onetbb onetbb.cpp landfall::onetbb)
endif()

# tests/adapters builds these.
foreach(program libgomp_uses libomp_uses)
  if(TARGET ${program})
    add_dependencies(known_issues_tests ${program})
  endif()
endforeach()
