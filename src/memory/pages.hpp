#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>

namespace landfall::memory {

enum class Access : std::uint8_t { read, write };

/// Reads or writes a byte of each page, which takes any page faults. False if one is bad. A write
/// may leave any value in the bytes of `memory`.
[[nodiscard]] bool touch_pages(std::span<const iovec> memory, Access access);

/// If `part` of a buffer has no pages yet, maps them in one call, and as huge ones where the buffer
/// covers those. All of the buffer is about to be written. It changes no byte, and reports no
/// error.
void populate(std::span<std::byte> part, std::span<std::byte> buffer);

/// Whether touching `memory` is likely to be quick. It also says no to a long list. It trusts
/// `mincore`, which calls every page of another user's file resident.
[[nodiscard]] bool is_resident(std::span<const iovec> memory);

}  // namespace landfall::memory
