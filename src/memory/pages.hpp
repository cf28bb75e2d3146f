#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <span>

namespace landfall::memory {

enum class Access : std::uint8_t { read, write };

/// Reads or writes a byte of each page, which takes any page faults. False if one is bad. A write
/// may leave any value in the bytes of `memory`.
[[nodiscard]] bool touch_pages(std::span<const iovec> memory, Access access);

/// If `part` of a buffer has no pages yet, maps them in one call. It changes no byte, and reports
/// no error. It asks for no huge pages, since that advice would split the program's mapping for
/// good.
void populate(std::span<std::byte> part);

/// Whether touching `memory` is likely to be quick. It also says no to a long list. It trusts
/// `mincore`, which calls every page of another user's file resident.
[[nodiscard]] bool is_resident(std::span<const iovec> memory);

}  // namespace landfall::memory
