#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "survey.hpp"
#include "writer.hpp"

namespace tomography {

/// All that conjugate gradients carry from one iteration to the next. Every rank holds the same.
struct State {
  std::uint64_t iteration = 0;
  std::array<double, cells> slowness_change{};  ///< From the starting model, in s/km.
  std::array<double, cells> residual{};
  std::array<double, cells> direction{};
};

inline constexpr const char* checkpoint_name = "checkpoint";

void save_checkpoint(const Writer& writer, const State& state);
/// Empty if there is no such file. Throws if it is damaged.
std::optional<State> load_checkpoint(const std::filesystem::path& path);

}  // namespace tomography
