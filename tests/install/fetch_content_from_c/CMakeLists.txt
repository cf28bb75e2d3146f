cmake_minimum_required(VERSION 3.25)
project(fetches_landfall_from_c C)

include(FetchContent)
FetchContent_Declare(landfall GIT_REPOSITORY ${URL} GIT_TAG ${COMMIT})
FetchContent_MakeAvailable(landfall)

add_executable(hello hello.c)
target_link_libraries(hello PRIVATE landfall::landfall)
