#include <cstdlib>
#include <sstream>

#include "cli/status/top_screen.hpp"
#include "cli/status/trace_file.hpp"
#include "wire/handshake.hpp"

using namespace landfall;
using namespace landfall::cli::status;

namespace {

constexpr Rank ranks = 4;

/// Each rank gets an equal share.
std::vector<RankStatus> answers_from(std::string_view bytes) {
  std::vector<RankStatus> answers(ranks);
  const std::size_t share = bytes.size() / ranks;
  for (Rank rank = 0; rank < ranks; ++rank)
    answers[rank].report = bytes.substr(rank * share, share);
  return answers;
}

}  // namespace

/// The input is what the ranks answer to `landfall top`, twice, and then to `landfall trace`.
/// Both must still write JSON.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const std::string_view bytes(data, size);
  const auto before = read_activity(answers_from(bytes.substr(0, size / 2)));
  const auto after = read_activity(answers_from(bytes.substr(size / 2)));
  JobLoad job = load_between(before, after);
  job.is_too_short = !covers_steps(before, after);
  const Slowness slow = find_slowness(job);
  if (draw_top(job, slow, 3).empty() || !Json::accept(top_as_json(job, slow, 3).dump()))
    std::abort();

  Traces traces;
  for (const RankStatus& answer : answers_from(bytes))
    traces.push_back(wire::Letter{.report = answer.report}.enclosed<wire::TracedTransfer>());
  std::ostringstream file;
  write_trace(std::move(traces), file);
  if (!Json::accept(file.str())) std::abort();
  return 0;
}
