#pragma once

#include <dlfcn.h>

/// The function that this library's own of that name stands in for.
#define LANDFALL_REPLACED(function)                                                               \
  ([] {                                                                                           \
    static const auto own = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    return own;                                                                                   \
  }())
