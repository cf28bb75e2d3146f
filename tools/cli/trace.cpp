#include <fstream>
#include <memory>
#include <thread>

#include "bootstrap/ask_ranks.hpp"
#include "bootstrap/text.hpp"
#include "cli/status/trace_file.hpp"
#include "cli/target.hpp"
#include "wire/handshake.hpp"

namespace landfall::cli {
namespace {

using wire::Question;
using wire::TracedTransfer;

struct Request {
  Target target{.timeout_s = 10};
  std::string output = "trace.json";
  std::string ranks;
  double seconds = 2;
  bool past = false;
};

/// Empty: all of them.
std::vector<bool> chosen_ranks(const std::string& list) {
  std::vector<bool> is_chosen(max_ranks, list.empty());
  if (list.empty()) return is_chosen;
  for (const std::string_view item : bootstrap::split(list, ',')) {
    const auto range = bootstrap::parse_range(item);
    if (!range || range->last >= max_ranks)
      throw CLI::ValidationError("--ranks", "must be a list of ranks such as 0,4-7");
    for (Rank rank = range->first; rank <= range->last; ++rank) is_chosen[rank] = true;
  }
  return is_chosen;
}

void check_ranks_exist(const std::vector<bool>& is_chosen, std::size_t size) {
  for (std::size_t rank = size; rank < is_chosen.size(); ++rank) {
    if (is_chosen[rank]) throw std::invalid_argument(fmt::format("--ranks must be under {}", size));
  }
}

/// Of what the ranks have kept, the transfers that ended within `seconds` of the very last.
status::Traces latest_transfers(std::vector<RankStatus> answers, double seconds) {
  status::Traces traces;
  std::int64_t last_ns = 0;
  for (RankStatus& answer : answers) {
    traces.push_back(wire::Letter{.report = std::move(answer.report)}.enclosed<TracedTransfer>());
    if (!traces.back().empty()) last_ns = std::max(last_ns, traces.back().back().completed_ns);
  }
  for (auto& trace : traces) {
    std::erase_if(trace, [&](const TracedTransfer& transfer) {
      return static_cast<double>(last_ns - transfer.completed_ns) > seconds * 1e9;
    });
  }
  return traces;
}

void take_trace(const Request& request) {
  const std::vector<bool> is_chosen = chosen_ranks(request.ranks);
  const Options job = request.target.locate();
  const auto ask = [&](Question question) {
    auto answers = bootstrap::ask_ranks(job, request.target.timeout(), [&](Rank rank) {
      return is_chosen[rank] ? question : Question::nothing;
    });
    if (!request.ranks.empty()) check_ranks_exist(is_chosen, answers.size());
    return require_an_answer(std::move(answers));
  };
  if (!request.past) {
    ask(Question::start_trace);
    std::this_thread::sleep_for(std::chrono::duration<double>(request.seconds));
  }
  std::vector<RankStatus> answers = ask(Question::trace);
  std::vector<Rank> missing;
  for (Rank rank = 0; rank < answers.size(); ++rank) {
    if (is_chosen[rank] && answers[rank].state != RankStatus::State::running)
      missing.push_back(rank);
  }
  status::Traces traces = latest_transfers(std::move(answers), request.seconds);
  std::size_t count = 0;
  std::vector<Rank> overflowed;
  for (Rank rank = 0; rank < traces.size(); ++rank) {
    count += traces[rank].size();
    if (traces[rank].size() == wire::traced_transfers) overflowed.push_back(rank);
  }
  if (count == 0) {
    throw std::runtime_error(request.past
                                 ? "no transfer has been kept: start the job with LANDFALL_TRACE=1"
                                 : "no transfer completed in that time: try `landfall status`");
  }
  std::ofstream file(request.output);
  if (file) status::write_trace(std::move(traces), file);
  file.close();
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot write " + request.output);
  fmt::print("Wrote {} transfers and tasks to {}. Open it in Perfetto.\n", count, request.output);
  if (!missing.empty()) fmt::print("No trace came from {}.\n", bootstrap::name_ranks(missing));
  if (!overflowed.empty()) {
    fmt::print("Only the last {} were kept on {}.\n", wire::traced_transfers,
               bootstrap::name_ranks(overflowed));
  }
}

}  // namespace

void add_trace_command(CLI::App& app) {
  const auto request = std::make_shared<Request>();
  CLI::App* command = app.add_subcommand("trace", "Write a running job's transfers for Perfetto");
  request->target.add_options(*command);
  command->add_option("-o,--output", request->output, "The file to write")->capture_default_str();
  command->add_option("--seconds", request->seconds, "The time to cover")
      ->check(CLI::Range(0.001, 10.0))
      ->capture_default_str();
  command->add_flag("--past", request->past,
                    "Take the last seconds, of a job with LANDFALL_TRACE=1");
  command->add_option("--ranks", request->ranks, "Only these, such as 0,4-7");
  command->callback([request] { take_trace(*request); });
}

}  // namespace landfall::cli
