#pragma once

/// Marks what the shared library exports.
#define LANDFALL_API __attribute__((visibility("default")))
