file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(landfall-bench-adapters ${sources})
target_link_libraries(landfall-bench-adapters PRIVATE
  landfall_bench landfall::onetbb landfall::openmp landfall::starpu)
