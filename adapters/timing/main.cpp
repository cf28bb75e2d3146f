// The scenarios of `landfall bench`, with callbacks run by a host runtime through its adapter.
#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "bench/driver/command.hpp"
#include "hosts.hpp"
#include "replay/messaging/landfall_messenger.hpp"

int main(int argc, char** argv) try {
  using namespace landfall;
  CLI::App app("Times Landfall under a host runtime.");
  const auto workers = [&app] {
    const CLI::Option* const option = app.get_option("--workers");
    return option->empty() ? 1 : option->as<int>();
  };
  const std::map<std::string, replay::MessengerFactory> hosts{
      {"pool", [](auto& pool) { return std::make_unique<replay::LandfallMessenger>(pool); }},
      {"onetbb", [&](auto&) { return timing::join_on_onetbb(workers()); }},
      {"openmp", [&](auto&) { return timing::join_on_openmp(workers()); }},
      {"starpu", [&](auto&) { return timing::join_on_starpu(workers()); }},
  };
  std::string host;
  app.add_option("--host", host, "What runs the callbacks")
      ->required()
      ->check(CLI::IsMember(hosts));
  bench::define_command(app, [&] {
    return bench::System{.name = host, .join = hosts.at(host), .is_landfall = true};
  });
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
