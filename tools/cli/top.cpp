#include <unistd.h>

#include <deque>
#include <memory>
#include <thread>

#include "bootstrap/ask_ranks.hpp"
#include "cli/status/top_screen.hpp"
#include "cli/target.hpp"

namespace landfall::cli {
namespace {

using namespace std::chrono_literals;

struct Request {
  Target target;
  unsigned seconds = 2;
  std::size_t rows = 8;
  bool once = false;
  bool json = false;
};

void print(const status::JobLoad& load, const Request& request) {
  const status::Slowness slow = find_slowness(load);
  if (request.json) {
    fmt::print("{}\n", top_as_json(load, slow, request.rows).dump());
  } else {
    const char* const new_screen = ::isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "\n";
    fmt::print("{}{}", request.once ? "" : new_screen, draw_top(load, slow, request.rows));
  }
  if (std::fflush(stdout) != 0) throw std::runtime_error("the output cannot be written");
}

void show_top(const Request& request) {
  const Options job = request.target.locate();
  std::deque<std::vector<status::Reading>> readings;
  for (;;) {
    const Clock::time_point next = Clock::now() + 1s;
    readings.push_back(status::read_activity(require_an_answer(bootstrap::ask_ranks(
        job, request.target.timeout(), [](Rank) { return wire::Question::activity; }))));
    const bool is_full = readings.size() > request.seconds;
    if (is_full || (!request.once && readings.size() > 1))
      print(load_between(readings.front(), readings.back()), request);
    if (is_full && request.once) return;
    if (is_full) readings.pop_front();
    std::this_thread::sleep_until(next);
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command = app.add_subcommand("top", "Show which rank or link makes a job slow");
  request->target.add_options(*command);
  command->add_flag("--once", request->once, "Print one result and exit");
  command->add_flag("--json", request->json, "Print each result as one JSON object");
  command->add_option("--seconds", request->seconds, "The time that a result covers")
      ->check(CLI::Range(1U, 600U))
      ->capture_default_str();
  command->add_option("--rows", request->rows, "How many ranks and links to list")
      ->capture_default_str();
  command->callback([request] { show_top(*request); });
}

}  // namespace landfall::cli
