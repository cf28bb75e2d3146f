#pragma once

#include <span>
#include <string>

#include "wire/member.hpp"

namespace landfall::sim {

/// The handshake messages and frames that end after `first_new_byte`, in words, for a trace.
std::string describe_stream(std::span<const std::byte> stream, std::size_t first_new_byte,
                            bool is_from_dialler);

}  // namespace landfall::sim
