#pragma once

#include <map>
#include <string>

#include "wire/codec.hpp"

namespace landfall::launch {

/// What a supervisor knows beyond the log, by name.
using Pages = std::map<std::string, std::string>;

/// Values by name.
struct Notebook {
  Pages pages{};

  template <typename T>
  void put(const std::string& name, const T& value) {
    pages[name] = wire::pack(value);
  }
  /// False if there is no such page.
  template <typename T>
  bool get(const std::string& name, T& value) const {
    const auto page = pages.find(name);
    return page != pages.end() && wire::Decoder{page->second}.take(value);
  }
};

/// Such as "rank 7".
inline std::string page_of(const char* kind, std::size_t number) {
  return kind + (' ' + std::to_string(number));
}

}  // namespace landfall::launch
