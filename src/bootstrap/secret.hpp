#pragma once

#include <sodium.h>

#include <string>
#include <string_view>

#include "wire/handshake.hpp"

namespace landfall::bootstrap {

template <wire::Packed T>
T random_value() {
  [[maybe_unused]] static const int initialised = sodium_init();
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

/// 256 random bits, in hexadecimal.
std::string make_secret_text();
bool is_secret_text(std::string_view text);
/// Spaces and line ends around the text do not count. Unless it `is_secret_text`, this takes tens
/// of milliseconds on purpose.
wire::Secret secret_from_text(std::string_view text);
/// Refuses a file that is short, or open to every user.
std::string read_secret_text(const std::string& path);
wire::Secret read_secret_file(const std::string& path);
/// Ranks with different ids refuse each other, as if their secrets differed. Those in different
/// stages wait for each other.
wire::Secret with_name(wire::Secret secret, std::string_view job_id, std::string_view stage);
/// 0 for the default stage, whose text is empty.
std::uint64_t hash_of_stage(std::string_view stage);

}  // namespace landfall::bootstrap
