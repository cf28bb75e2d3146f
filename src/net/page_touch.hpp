#pragma once

#include "protocol/bulk/bulk_host.hpp"

namespace landfall::net {

/// Has the kernel read or write each page of `memory`, which takes any page faults. False if a page
/// does not allow it, where a plain access would raise SIGSEGV or SIGBUS. A write may leave any
/// value in the bytes of `memory`.
bool touch_pages(std::span<const iovec> memory, protocol::Access access);

/// The same at a system call a page, which is how it is done where a sandbox refuses the fast way.
bool touch_pages_singly(std::span<const iovec> memory, protocol::Access access);

}  // namespace landfall::net
