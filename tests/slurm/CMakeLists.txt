# For the script `run` beside this file. It needs root, so ctest does not start it.
add_executable(outlive_a_rank outlive_a_rank.cpp)
target_link_libraries(outlive_a_rank PRIVATE landfall)
