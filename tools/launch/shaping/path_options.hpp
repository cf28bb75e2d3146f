#pragma once

#include <cmath>
#include <cstdlib>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "launch/shaping/link_rate.hpp"
#include "launch/shaping/paths.hpp"

namespace landfall::launch {

/// The options that every command with local ranks has for `paths`.
inline std::vector<CLI::Option*> add_path_options(CLI::App& app, Paths& paths) {
  const auto add_rate = [&app](const char* name, std::uint64_t& rate, const char* help) {
    return app
        .add_option_function<std::string>(
            name, [&rate](const std::string& text) { rate = parse_link_rate(text); }, help)
        ->type_name("RATE");
  };
  return {
      add_rate("--path-rate", paths.path_bits_per_second, "Cap what one rank sends to another"),
      add_rate("--flow-rate", paths.flow_bits_per_second, "Cap each connection, each way"),
      app.add_option("--delay-us", paths.delay_us, "Delay packets between ranks, each way")
          ->check(CLI::Range(0, 1'000'000)),
      app.add_option("--loss-percent", paths.loss_percent, "Drop packets at random, each way")
          ->check(CLI::Range(0.0, 100.0))
          ->check([](const std::string& text) {
            return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
          }),
      app.add_option("--mtu", paths.mtu, "The largest packet on a rank's link (default: 9000)")
          ->check(CLI::Range(576U, Paths::jumbo_mtu)),
      app.add_option("--bands", paths.has_bands, "yes: urgent channels pass a rank's other packets")
          ->excludes("--path-rate", "--flow-rate"),
  };
}

inline CLI::Option* add_short_slice_option(CLI::App& app, bool& short_slice) {
  return app.add_option("--short-slice", short_slice,
                        "no: ignore requests for a short time slice, as Linux did before 6.12");
}

}  // namespace landfall::launch
