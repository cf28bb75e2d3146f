# The scripts compile these programs themselves, against an installed Landfall. This target is never
# built. It gives clang-tidy their flags.
find_package(MPI COMPONENTS C QUIET)
find_package(PkgConfig REQUIRED)
pkg_check_modules(fault_starpu QUIET IMPORTED_TARGET starpumpi-1.3)
if(LANDFALL_SANITIZE OR NOT MPI_C_FOUND OR NOT fault_starpu_FOUND)
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.c *.cpp)
list(FILTER sources EXCLUDE REGEX _recipe.cpp)  # Their scripts cut the rest from the manual.
add_library(fault_programs OBJECT EXCLUDE_FROM_ALL ${sources})
target_link_libraries(fault_programs PRIVATE landfall MPI::MPI_C PkgConfig::fault_starpu)
target_compile_options(fault_programs PRIVATE -fopenmp)
target_include_directories(fault_programs PRIVATE ${PROJECT_SOURCE_DIR}/adapters/include)
