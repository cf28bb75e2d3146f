landfall_test_suite(landfall_test_support)
landfall_repeat_with_shards(Barrier.* AllreduceOf.*)
set_source_files_properties(fast_math_test.cpp PROPERTIES COMPILE_OPTIONS "-ffast-math;-std=gnu++20")
