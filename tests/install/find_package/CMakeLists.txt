cmake_minimum_required(VERSION 3.25)
project(uses_installed_landfall CXX)

find_package(landfall 0.1 REQUIRED COMPONENTS onetbb openmp starpu)

add_executable(hello hello.cpp)
target_link_libraries(hello PRIVATE landfall::landfall)

foreach(adapter IN ITEMS onetbb openmp starpu)
  add_executable(${adapter} ${adapter}.cpp)
  target_link_libraries(${adapter} PRIVATE landfall::${adapter})
endforeach()
