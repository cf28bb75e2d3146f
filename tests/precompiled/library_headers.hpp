// What GCC parses once for all of src.
#ifndef __clang__

// Its hooks must come before the standard library.
#include "../../src/shared_handovers.hpp"
#include "program_headers.hpp"

#endif
