#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>

namespace landfall::wire {

static_assert(std::endian::native == std::endian::little, "wire structs are sent as they lie");

/// A struct without padding, whose bytes in memory are its bytes on the wire.
template <typename T>
concept Packed = std::has_unique_object_representations_v<T>;

template <Packed T>
std::span<const std::byte> bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <Packed T>
std::span<std::byte> writable_bytes_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

inline void append(std::string& text, std::span<const std::byte> bytes) {
  text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

/// Reads a `T` from the front of `bytes`, which must be long enough.
template <Packed T>
T load(std::span<const std::byte> bytes) {
  T value;
  std::memcpy(writable_bytes_of(value).data(), bytes.data(), sizeof(T));
  return value;
}

}  // namespace landfall::wire
