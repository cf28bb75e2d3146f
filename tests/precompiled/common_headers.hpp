// What GCC parses once for all test suites.
#ifndef __clang__

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "program_headers.hpp"

#endif
