#pragma once

#include <functional>

namespace landfall::os {

/// Calls `visit` with the start of each line, until it returns false. It uses no stdio, whose list
/// of files has a lock that any thread of the program can hold for as long as a write takes.
void for_each_line(const char* path, const std::function<bool(const char* line)>& visit);

}  // namespace landfall::os
