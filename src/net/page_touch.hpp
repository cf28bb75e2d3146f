#pragma once

#include <optional>

#include "protocol/bulk/bulk_host.hpp"

namespace landfall::net {

/// Has the kernel read or write each page of `memory`, which takes any page faults. False if a page
/// does not allow it, where a plain access would raise SIGSEGV or SIGBUS. A write may leave any
/// value in the bytes of `memory`.
bool touch_pages(std::span<const iovec> memory, protocol::Access access);

/// The same at a system call a page, which is how it is done where a sandbox refuses the fast way.
bool touch_pages_singly(std::span<const iovec> memory, protocol::Access access);

/// Whom the first page that the kernel cannot touch refuses. An unprivileged `userfaultfd` serves
/// the program's own accesses.
enum class Refusal : std::uint8_t { none, of_the_kernel_only, of_all };
Refusal examine_pages(std::span<const iovec> memory, protocol::Access access);

/// As `protocol::Guard::copy`. Only the kernel makes it, so a page may go bad at any moment. It
/// takes the lock on the address space for reading. Empty where a sandbox refuses the call.
std::optional<bool> copy_in_kernel(std::span<const iovec> memory, std::span<std::byte> own,
                                   protocol::Access access);

/// A plain copy, which raises a signal if a page goes bad right after its check.
bool touch_and_copy(std::span<const iovec> memory, std::span<std::byte> own,
                    protocol::Access access);

// These two also say no to a long list. They trust `mincore`, which calls every page of another
// user's file resident, so they may wait for a page fault after all.

bool is_resident(std::span<const iovec> memory);

/// Has the kernel copy into `memory`, if all of it is resident. False if it is not, if a page may
/// not be written, or if a sandbox refuses the call.
bool copy_if_ready(std::span<const iovec> memory, std::span<const std::byte> from);

}  // namespace landfall::net
