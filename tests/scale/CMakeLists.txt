# A benchmark, which shares its crowd with the tests of the keeper's deadlines.
find_package(CLI11 REQUIRED)
add_executable(keeper-scale main.cpp ../membership/scale/crowd.cpp)
target_link_libraries(keeper-scale PRIVATE landfall_test_support CLI11::CLI11)
target_include_directories(keeper-scale PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tools)
