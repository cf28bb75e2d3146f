set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI QUIET COMPONENTS CXX)
find_package(CLI11 REQUIRED)

# An example is built if everything that it links is installed.
function(landfall_example name sources)
  foreach(library IN LISTS ARGN)
    if(NOT TARGET ${library})
      return()
    endif()
  endforeach()
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

landfall_example(hello hello.cpp landfall::landfall)
landfall_example(farm farm.cpp landfall::landfall)
landfall_example(rays rays.cpp landfall::landfall)
landfall_example(survivor survivor.cpp landfall::landfall)
landfall_example(onetbb_example onetbb.cpp landfall::onetbb)
landfall_example(openmp_example openmp.cpp landfall::openmp)
landfall_example(starpu_example starpu.cpp landfall::starpu)

if(MPI_CXX_FOUND)  # CMake defines the target even where there is no MPI.
  landfall_example(from_mpi_before from_mpi/before.cpp MPI::MPI_CXX)
  landfall_example(from_mpi_mixed from_mpi/mixed.cpp MPI::MPI_CXX landfall::landfall)
endif()
landfall_example(from_mpi_after from_mpi/after.cpp landfall::landfall)

file(GLOB tomography_sources CONFIGURE_DEPENDS tomography/*.cpp)
landfall_example(tomography "${tomography_sources}" landfall::onetbb fmt::fmt CLI11::CLI11)
