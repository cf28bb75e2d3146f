#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "wire/layout.hpp"

// Writes and reads typed messages. A struct is its `fields` in order, and a `Packed` value is its
// bytes. Strings, lists and maps begin with 4 bytes of length, an optional with 1 byte that says
// whether it is set, and a variant with 1 byte for its index.
namespace landfall::wire {

template <typename T>
concept HasFields = requires(T& value) {
  T::fields(value);
};

class Encoder {
 public:
  template <typename T>
  void put(const T& value) {
    if constexpr (HasFields<T>) {
      std::apply([this](const auto&... field) { (put(field), ...); }, T::fields(value));
    } else {
      append(bytes, bytes_of(value));
    }
  }
  void put(const std::string& text) { put_all(std::span(text)); }
  template <typename T>
  void put(const std::vector<T>& items) {
    if constexpr (Packed<T>) {
      put_all(std::span(items));
    } else {
      put(static_cast<std::uint32_t>(items.size()));
      for (const T& item : items) put(item);
    }
  }
  template <typename Key, typename Value>
  void put(const std::map<Key, Value>& items) {
    put(static_cast<std::uint32_t>(items.size()));
    for (const auto& [key, value] : items) {
      put(key);
      put(value);
    }
  }
  template <typename T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <typename... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& each) { put(each); }, value);
  }

  std::string bytes;

 private:
  void put_all(auto items) {
    put(static_cast<std::uint32_t>(items.size()));
    append(bytes, std::as_bytes(items));
  }
};

/// Each `take` returns false if the bytes do not hold such a value.
class Decoder {
 public:
  template <typename T>
  bool take(T& value) {
    if constexpr (HasFields<T>) {
      if (!std::apply([this](auto&... field) { return (take(field) && ...); }, T::fields(value)))
        return false;
      if constexpr (requires { value.is_sound(); }) return value.is_sound();
      return true;
    } else {
      return fill(writable_bytes_of(value));
    }
  }
  bool take(bool& value) {
    std::uint8_t byte = 0;
    const bool is_there = take(byte);
    value = byte != 0;
    return is_there;
  }
  bool take(std::string& text) { return take_all(text); }
  template <typename T>
  bool take(std::vector<T>& items) {
    if constexpr (Packed<T>) {
      return take_all(items);
    } else {
      items.clear();
      return take_each([&] { return take(items.emplace_back()); });
    }
  }
  template <typename Key, typename Value>
  bool take(std::map<Key, Value>& items) {
    items.clear();
    return take_each([&] {
      Key key{};
      return take(key) && take(items[key]);
    });
  }
  template <typename T>
  bool take(std::optional<T>& value) {
    bool is_set = false;
    return take(is_set) && (!is_set || take(value.emplace(T{})));
  }
  template <typename... T>
  bool take(std::variant<T...>& value) {
    std::uint8_t index = 0;
    return take(index) && ((index-- == 0 && take(value.template emplace<T>())) || ...);
  }

  std::string_view rest;

 private:
  bool fill(std::span<std::byte> space) {
    if (rest.size() < space.size()) return false;
    rest.remove_prefix(rest.copy(reinterpret_cast<char*>(space.data()), space.size()));
    return true;
  }
  bool take_each(auto take_one) {
    std::uint32_t count = 0;
    if (!take(count) || count > rest.size()) return false;
    while (count > 0 && take_one()) --count;
    return count == 0;
  }
  bool take_all(auto& items) {
    std::uint32_t count = 0;
    if (!take(count) || count > rest.size() / sizeof items[0]) return false;
    items.resize(count);
    return fill(std::as_writable_bytes(std::span(items)));
  }
};

template <typename T>
std::string pack(const T& message) {
  Encoder encoder;
  encoder.put(message);
  return std::move(encoder.bytes);
}

/// Empty unless the bytes are exactly one `T`.
template <typename T>
std::optional<T> unpack(std::string_view bytes) {
  T message{};
  Decoder decoder{bytes};
  if (!decoder.take(message) || !decoder.rest.empty()) return std::nullopt;
  return message;
}

}  // namespace landfall::wire
