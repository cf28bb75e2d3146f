# A library that a StarPU-MPI program links or preloads. It stands in for functions of one version.
pkg_search_module(starpu_mpi QUIET IMPORTED_TARGET GLOBAL starpumpi-1.4 starpumpi-1.3)
pkg_search_module(pmix QUIET pmix)
find_package(MPI QUIET COMPONENTS C)
if(NOT starpu_mpi_FOUND OR NOT MPI_C_FOUND OR NOT pmix_FOUND OR NOT PROJECT_IS_TOP_LEVEL)
  message(STATUS "No library for StarPU-MPI programs: it needs StarPU-MPI 1.3 or 1.4, and PMIx")
  return()
endif()

set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_library(landfall-starpu-mpi SHARED
  barriers.cpp calls.cpp communicators.cpp datatypes.cpp deadlocks.cpp joining.cpp launcher.cpp
  mpi_progress.cpp mpi_waits.cpp names.cpp receiver.cpp runtime.cpp sender.cpp statistics.cpp
  transfers.cpp)
target_include_directories(landfall-starpu-mpi PRIVATE ../include ${PROJECT_SOURCE_DIR}/src)
target_include_directories(landfall-starpu-mpi SYSTEM PRIVATE ${pmix_INCLUDE_DIRS})
target_compile_definitions(landfall-starpu-mpi PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(landfall-starpu-mpi PRIVATE
  landfall PkgConfig::starpu_mpi MPI::MPI_C fmt::fmt nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
target_link_options(landfall-starpu-mpi PRIVATE LINKER:--version-script=${exports})
set_target_properties(landfall-starpu-mpi PROPERTIES SOVERSION 0 LINK_DEPENDS ${exports})
