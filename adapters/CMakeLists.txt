# The adapters are headers, so they compile against the user's own version of each runtime. A target
# exists only where its runtime is installed.
find_package(PkgConfig REQUIRED)
find_package(TBB 2021.5 QUIET)
find_package(OpenMP QUIET COMPONENTS CXX)
pkg_search_module(starpu QUIET IMPORTED_TARGET GLOBAL starpu-1.4 starpu-1.3)

function(landfall_adapter name runtime)
  if(NOT TARGET ${runtime})
    message(STATUS "No ${name} adapter: its runtime is not installed")
    return()
  endif()
  add_library(landfall_${name} INTERFACE)
  add_library(landfall::${name} ALIAS landfall_${name})
  target_include_directories(landfall_${name} INTERFACE include)
  target_link_libraries(landfall_${name} INTERFACE landfall ${runtime})
endfunction()

landfall_adapter(onetbb TBB::tbb)
landfall_adapter(openmp OpenMP::OpenMP_CXX)
landfall_adapter(starpu PkgConfig::starpu)

add_subdirectory(starpu_mpi)

if(TBB_FOUND AND LANDFALL_SANITIZE MATCHES "undefined")
  # oneTBB 2021.8's flow graph header downcasts each task after destroying it, to free it.
  target_compile_options(landfall_onetbb INTERFACE -fno-sanitize=vptr)
endif()

if(LANDFALL_BUILD_TOOLS AND TBB_FOUND AND OpenMP_FOUND AND starpu_FOUND)
  add_subdirectory(timing)
endif()
