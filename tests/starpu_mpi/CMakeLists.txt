# The thread sanitizer cannot see the synchronisation inside Debian's StarPU and Open MPI.
if(NOT TARGET landfall-starpu-mpi OR LANDFALL_SANITIZE MATCHES "thread|fuzzer")
  return()
endif()

set(preload $<TARGET_FILE:landfall-starpu-mpi>)
if(LANDFALL_SANITIZE MATCHES "address" AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # Its runtime must come first in a process.
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libasan.so
                  OUTPUT_VARIABLE sanitizer OUTPUT_STRIP_TRAILING_WHITESPACE)
  set(preload ${sanitizer}:${preload})
endif()

function(starpu_mpi_test name)
  add_test(NAME StarPuMpi.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${preload} ${ARGN})
  # The idle workers of its four ranks spin.
  set_tests_properties(StarPuMpi.${name} PROPERTIES LABELS starpu_mpi PROCESSORS 4 TIMEOUT 120)
endfunction()

find_package(MPI REQUIRED COMPONENTS C)
add_executable(starpu_mpi_program program.cpp)
target_compile_definitions(starpu_mpi_program PRIVATE OMPI_SKIP_MPICXX)
target_link_libraries(starpu_mpi_program PRIVATE PkgConfig::starpu_mpi MPI::MPI_C)
set_target_properties(starpu_mpi_program PROPERTIES ENABLE_EXPORTS ON)
set(program $<TARGET_FILE:starpu_mpi_program>)
foreach(case swap order synchronous strided long_chain early many_early order_over_budget
             unused_communicator more_workers)
  starpu_mpi_test(${case} ${program} ${case})
endforeach()
set_tests_properties(StarPuMpi.many_early PROPERTIES LABELS heavy RUN_SERIAL ON TIMEOUT 900)
set_tests_properties(StarPuMpi.swap StarPuMpi.more_workers PROPERTIES ENVIRONMENT STARPU_COMM_STATS=1)

function(starpu_mpi_failure case message)
  starpu_mpi_test(${case} ${program} ${case})
  set_tests_properties(StarPuMpi.${case} PROPERTIES PASS_REGULAR_EXPRESSION "${message}")
endfunction()
starpu_mpi_failure(wrong_size "sent 400 bytes on tag 1 for a handle of 800")
starpu_mpi_failure(duplicate "as from MPI_Comm_dup, are not supported")
starpu_mpi_failure(any_source "MPI_ANY_SOURCE is not supported")
starpu_mpi_failure(stopped "landfall-starpu-mpi: [^\n]*rank 1")
set_tests_properties(StarPuMpi.stopped PROPERTIES FAIL_REGULAR_EXPRESSION "no error in 10 s")
starpu_mpi_failure(version "uses StarPU 1.9, and this library was built for")
starpu_mpi_failure(stall "early budget is full")
set_tests_properties(StarPuMpi.stall StarPuMpi.order_over_budget PROPERTIES
  ENVIRONMENT "LANDFALL_EARLY_BUDGET=2MiB;LANDFALL_WARN_AFTER=1s")

add_library(starpu_mpi_early_type SHARED early_type.cpp)
target_compile_definitions(starpu_mpi_early_type PUBLIC OMPI_SKIP_MPICXX)
target_link_libraries(starpu_mpi_early_type PUBLIC PkgConfig::starpu_mpi MPI::MPI_C)
add_executable(starpu_mpi_mixed
  mixed.cpp mixed_communicators.cpp mixed_transfers.cpp mixed_waits.cpp)
target_compile_definitions(starpu_mpi_mixed PRIVATE OMPI_SKIP_MPICXX)
target_link_libraries(starpu_mpi_mixed PRIVATE PkgConfig::starpu_mpi MPI::MPI_C)

# A case of mixed.cpp. A second argument is the message that must end it.
function(starpu_mpi_mixed case)
  starpu_mpi_test(${case} $<TARGET_FILE:starpu_mpi_mixed> ${case})
  set_tests_properties(StarPuMpi.${case} PROPERTIES PROCESSORS 2
    ENVIRONMENT "RANKS=2;LANDFALL_EARLY_BUDGET=4MiB"
    PASS_REGULAR_EXPRESSION "${ARGN}" FAIL_REGULAR_EXPRESSION "expected that")
endfunction()
foreach(case twin_for_each_solve twins_on_different_ranks inter_barrier freed_job outsider
             callback_order barrier_before_send barrier_ends_a_chain parked_behind_a_tile
             packed_sends slow_release no_peer own_mpi own_mpi_serialized start_in_turn no_shutdown
             without_mpirun budget_holds_while_a_rank_works status_has_a_count mixed_barriers
             mixed_barriers_serialized outsider_waits_for_the_barrier request_holds_its_handle
             forgotten_last_receive start_in_turn_serialized start_around_dup
             busy_in_mpi_serialized)
  starpu_mpi_mixed(${case})
endforeach()
if(starpu_mpi_VERSION VERSION_LESS 1.4)
  starpu_mpi_mixed(barrier_waits_for_an_outsider)
  starpu_mpi_mixed(barrier_waits_for_a_member_in_mpi)
  starpu_mpi_mixed(barrier_after_a_quick_send)
endif()
starpu_mpi_mixed(barrier_after_a_blocking_send)
starpu_mpi_mixed(forgotten_first_receive "from rank 0 on tag 1.*Exit code: +1")
# Rank 1 may hear that rank 0 has left before its own shutdown goes on.
starpu_mpi_mixed(forgotten_send "rank 0 has (not posted|left without sending)")
starpu_mpi_mixed(more_than_the_budget)
starpu_mpi_test(ranks_share_the_largest_budget $<TARGET_FILE:starpu_mpi_mixed> more_than_the_budget)
set_tests_properties(StarPuMpi.ranks_share_the_largest_budget PROPERTIES PROCESSORS 2
  ENVIRONMENT "RANKS=2;LANDFALL_EARLY_BUDGET=4MiB" PASS_REGULAR_EXPRESSION "never over 1/8 of")
starpu_mpi_test(start_without_pmix $<TARGET_FILE:starpu_mpi_mixed> start_in_turn)
set_tests_properties(StarPuMpi.start_without_pmix PROPERTIES PROCESSORS 2
  ENVIRONMENT "RANKS=2;HIDE_PMIX=1")
starpu_mpi_mixed(inter_transfer "an inter-communicator is not supported")
starpu_mpi_mixed(early_exit "landfall-starpu-mpi: [^\n]*rank 1")
set_property(TEST StarPuMpi.early_exit APPEND PROPERTY
  ENVIRONMENT OMPI_MCA_orte_allowed_exit_without_sync=1)
set_property(TEST StarPuMpi.without_mpirun PROPERTY ENVIRONMENT RANKS=none LANDFALL_SPARES=1)
# The loader sets up the later of two preloaded libraries first.
add_test(NAME StarPuMpi.early_type COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run
  ${preload}:$<TARGET_FILE:starpu_mpi_early_type> ${program} swap)
set_tests_properties(StarPuMpi.early_type PROPERTIES LABELS starpu_mpi PROCESSORS 4 TIMEOUT 120)

# Debian's builds of StarPU's own examples, but for those that do not pass on Open MPI either.
file(GLOB examples ${starpu_mpi_LIBDIR}/starpu/mpi/*)
list(FILTER examples EXCLUDE REGEX "stencil5_lb|plu_example")
foreach(example IN LISTS examples)
  cmake_path(GET example FILENAME name)
  set(arguments "")
  if(name MATCHES "^plu_")
    set(arguments -size 256 -nblocks 8 -p 2 -q 2)
  endif()
  if(name MATCHES "^plu_implicit")
    list(APPEND arguments -check)
  endif()
  starpu_mpi_test(${name} ${example} ${arguments})
endforeach()
