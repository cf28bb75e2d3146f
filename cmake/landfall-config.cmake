# find_package(landfall [COMPONENTS onetbb openmp starpu]) defines landfall::landfall and a target
# for each adapter asked for. Adapters are headers, built against the caller's own runtime.
include(${CMAKE_CURRENT_LIST_DIR}/landfall-targets.cmake)

foreach(landfall_adapter IN LISTS landfall_FIND_COMPONENTS)
  set(landfall_runtime "")
  if(landfall_adapter STREQUAL "onetbb")
    find_package(TBB 2021.5 QUIET)
    set(landfall_runtime TBB::tbb)
  elseif(landfall_adapter STREQUAL "openmp")
    find_package(OpenMP QUIET COMPONENTS CXX)
    set(landfall_runtime OpenMP::OpenMP_CXX)
  elseif(landfall_adapter STREQUAL "starpu")
    find_package(PkgConfig QUIET)
    pkg_search_module(landfall_starpu QUIET IMPORTED_TARGET starpu-1.4 starpu-1.3)
    set(landfall_runtime PkgConfig::landfall_starpu)
  endif()

  if(TARGET "${landfall_runtime}")
    set(landfall_${landfall_adapter}_FOUND TRUE)
    if(NOT TARGET landfall::${landfall_adapter})
      add_library(landfall::${landfall_adapter} INTERFACE IMPORTED)
      target_link_libraries(landfall::${landfall_adapter} INTERFACE
        landfall::landfall ${landfall_runtime})
    endif()
  elseif(landfall_FIND_REQUIRED_${landfall_adapter})
    set(landfall_FOUND FALSE)
    string(CONCAT landfall_NOT_FOUND_MESSAGE "No adapter ${landfall_adapter}: there are onetbb, "
           "openmp and starpu, and each needs its runtime installed")
  endif()
endforeach()
