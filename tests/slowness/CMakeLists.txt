add_executable(stepper stepper.cpp)
target_link_libraries(stepper PRIVATE landfall)
