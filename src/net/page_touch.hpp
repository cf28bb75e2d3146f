#pragma once

#include "protocol/bulk/bulk_host.hpp"

namespace landfall::net {

/// Has the kernel read or write each page of `memory`, which takes any page faults. False if a page
/// does not allow it, where a plain access would raise SIGSEGV or SIGBUS. A write may leave any
/// value in the bytes of `memory`.
bool touch_pages(std::span<const iovec> memory, protocol::Access access);

/// The same for thousands of pages. If one resident mapping has them all, none needs a touch.
bool check_many_pages(std::span<const iovec> memory, protocol::Access access);

/// The same at a system call a page, which is how it is done where a sandbox refuses the fast way.
bool touch_pages_singly(std::span<const iovec> memory, protocol::Access access);

// These two also say no to a long list.

/// Whether all of `memory` is resident and readable, so that a plain copy neither waits nor
/// crashes.
bool is_ready_to_read(std::span<const iovec> memory);

/// Has the kernel copy into `memory`, if all of it is resident. False if it is not, if a page may
/// not be written, or if a sandbox refuses the call.
bool copy_if_ready(std::span<const iovec> memory, std::span<const std::byte> from);

}  // namespace landfall::net
