#include "launch/shaping/link_rate.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <stdexcept>
#include <string>
#include <utility>

namespace landfall::launch {

std::uint64_t parse_link_rate(std::string_view text) {
  constexpr std::array<std::pair<const char*, double>, 3> units{
      {{"kbit", 1e3}, {"mbit", 1e6}, {"gbit", 1e9}}};
  constexpr double slowest = 1e5;
  constexpr double fastest = 1e12;

  const std::string lower = absl::AsciiStrToLower(std::string(text));
  for (const auto& [unit, scale] : units) {
    absl::string_view digits = absl::StripSuffix(absl::StripAsciiWhitespace(lower), "/s");
    double number = 0;
    if (absl::ConsumeSuffix(&digits, unit) && absl::SimpleAtod(digits, &number) &&
        number * scale >= slowest && number * scale <= fastest) {
      return static_cast<std::uint64_t>(std::llround(number * scale));
    }
  }
  throw std::invalid_argument(fmt::format(
      "\"{}\" is not a link rate: give one from 100kbit to 1000gbit, such as 10gbit", text));
}

}  // namespace landfall::launch
