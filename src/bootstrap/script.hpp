#pragma once

#include <span>
#include <string>
#include <string_view>

namespace landfall::bootstrap {

/// The script that these arguments have a known interpreter run, without its folder. Empty for any
/// other executable, for code on the command line, and in doubt, so that no ranks are kept apart by
/// a guess.
std::string script_among(std::string_view executable, std::span<const std::string> arguments);

/// A worker of Python's `multiprocessing` has the script of the process that started it.
std::string script_of_this_process();

}  // namespace landfall::bootstrap
