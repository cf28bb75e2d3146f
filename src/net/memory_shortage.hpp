#pragma once

#include <cstdint>

/// What happens when an allocation fails in the midst of the protocol's work.
///
/// An exception would leave that work half done, so the allocation has to succeed in the end. A new
/// handler waits for memory, and then gives up a reserve. The nodes then end their sessions, which
/// fails their operations and frees what peers made them hold. The program's own handler comes
/// first, and outside an `AllocationScope` that waits, it is as if this one were not there.
namespace landfall::net::memory_shortage {

/// Maps the reserve if it is missing, and installs the handler, at the first call or if there is
/// none. False if there is no room for the reserve.
bool prepare();
/// Puts the handler in front of one that the program has set since. It is cheap if there is none.
void keep_handler();

/// How often the wait has been in vain, in this process.
std::uint32_t count();

}  // namespace landfall::net::memory_shortage
