#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "landfall/types.hpp"

namespace landfall::test {

/// Named counters that the processes of one test share through a mapped file. Waiting on one takes
/// no socket, no descriptor and no polling, so it disturbs nothing that a test measures.
class Marks {
 public:
  explicit Marks(const std::filesystem::path& file);
  Marks(const Marks&) = delete;
  Marks& operator=(const Marks&) = delete;
  ~Marks();

  void add(std::string_view name, std::uint32_t amount);
  [[nodiscard]] std::uint32_t count(std::string_view name) const;
  [[nodiscard]] Clock::time_point last_added(std::string_view name) const;
  /// False if the counter is still below `count` at `deadline`.
  [[nodiscard]] bool wait(std::string_view name, std::uint32_t count,
                          Clock::time_point deadline) const;

 private:
  struct Slot;
  [[nodiscard]] Slot& slot(std::string_view name) const;

  Slot* slots_;
};

}  // namespace landfall::test
