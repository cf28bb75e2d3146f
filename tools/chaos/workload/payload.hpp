#pragma once

#include <cstddef>
#include <span>

#include "chaos/record/entries.hpp"

/// A message is its id followed by the pattern for that id.
namespace landfall::chaos {

void fill(std::span<std::byte> bytes, MessageId message);
bool holds(std::span<const std::byte> bytes, MessageId message);
/// The id that a message begins with. 0 if it is too short to have one.
MessageId id_in(std::span<const std::byte> bytes);

/// For memory that nothing should write to.
void poison(std::span<std::byte> bytes);
bool is_poisoned(std::span<const std::byte> bytes);
/// Looks at one byte in every 32 KiB, and counts those that are no poison. Another thread may be
/// writing them.
std::size_t sample_written(std::span<const std::byte> bytes);

}  // namespace landfall::chaos
