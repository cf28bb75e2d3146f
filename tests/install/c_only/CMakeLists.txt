cmake_minimum_required(VERSION 3.25)
project(uses_installed_landfall_from_c C)

find_package(landfall 0.1 REQUIRED)

add_executable(hello hello.c)
target_link_libraries(hello PRIVATE landfall::landfall)
