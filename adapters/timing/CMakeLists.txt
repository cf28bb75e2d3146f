add_executable(landfall-bench-adapters main.cpp onetbb_host.cpp openmp_host.cpp starpu_host.cpp)
add_executable(landfall-bench-hosts own_cost.cpp)
add_executable(landfall-bench-mpirun mpirun.cpp)

set(adapters landfall::onetbb landfall::openmp landfall::starpu)
target_link_libraries(landfall-bench-adapters PRIVATE landfall_bench ${adapters})
target_link_libraries(landfall-bench-hosts PRIVATE ${adapters})
target_link_libraries(landfall-bench-mpirun PRIVATE landfall_bench)
