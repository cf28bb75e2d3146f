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

constexpr std::size_t usual_seconds = 2;
constexpr std::size_t most_seconds = 30;

struct Request {
  Target target;
  unsigned seconds = 0;  ///< 0 is as long as the program's steps need.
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
  const std::size_t least = request.seconds != 0 ? request.seconds : usual_seconds;
  const std::size_t most = request.seconds != 0 ? request.seconds : most_seconds;
  std::deque<std::vector<status::Reading>> readings;  // By age in seconds.
  for (;;) {
    const Clock::time_point next = Clock::now() + 1s;
    readings.push_front(status::read_activity(require_an_answer(bootstrap::ask_ranks(
        job, request.target.timeout(), [](Rank) { return wire::Question::activity; }))));
    if (readings.size() > most + 1) readings.pop_back();
    const auto will_do = [&](std::size_t seconds) {
      return seconds == most || covers_steps(readings[seconds], readings.front());
    };
    std::size_t seconds = std::min(least, readings.size() - 1);
    while (seconds + 1 < readings.size() && !will_do(seconds)) ++seconds;
    const bool is_full = seconds >= least && will_do(seconds);
    if (is_full || (!request.once && seconds > 0)) {
      status::JobLoad load = load_between(readings[seconds], readings.front());
      load.is_too_short = request.seconds == 0 && !is_full;
      print(load, request);
    }
    if (is_full && request.once) return;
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
  command
      ->add_option("--seconds", request->seconds,
                   "The time that a result covers. By default 2, or up to 30 if steps are long")
      ->check(CLI::Range(1U, 600U));
  command->add_option("--rows", request->rows, "How many ranks and links to list")
      ->capture_default_str();
  command->callback([request] { show_top(*request); });
}

}  // namespace landfall::cli
