#include "landfall/recovery.hpp"

#include <thread>

#include "landfall/block_on.hpp"
#include "node/inner_posts.hpp"

namespace landfall {
namespace {

constexpr int most_setbacks = 10;
constexpr std::chrono::seconds pause{1};

View await_view(const Node& node, RecoveryOptions& options) {
  for (const Clock::time_point began = Clock::now();;) {
    const Clock::time_point asked_at = Clock::now();
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (!error) return view;
    const auto waited = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - began);
    if (error.code != ErrorCode::no_keeper || !detail::can_have_a_keeper(node) ||
        waited >= options.time_for_keeper)
      throw Exception(error.code, error.message);
    if (options.on_setback) options.on_setback(error);
    std::this_thread::sleep_until(asked_at + pause);
  }
}

}  // namespace

void run_in_views(const Node& node, Function<void(const View&)> work, RecoveryOptions options) {
  if (!work) throw Exception(ErrorCode::invalid_argument, "`run_in_views` has no work to run");
  int setbacks = 0;
  std::string last_note;
  for (;;) {
    const View view = await_view(node, options);
    // The setbacks of a long job must not add up to its end.
    if (const auto& commit = view.committed()) {
      const std::string note = std::to_string(commit->number) + ' ' + commit->note;
      if (std::exchange(last_note, note) != note) setbacks = 0;
    }
    try {
      return work(view);
    } catch (const Exception& failure) {
      const ErrorCode code = failure.code();
      const bool may_pass = code == ErrorCode::try_again || code == ErrorCode::save_skipped;
      const bool goes_on = may_pass ? ++setbacks <= most_setbacks
                                    : calls_for_next_view(code) || code == ErrorCode::no_keeper;
      if (!goes_on) throw;
      if (options.on_setback) options.on_setback({code, failure.what()});
      if (may_pass) std::this_thread::sleep_for(pause);
    }
  }
}

}  // namespace landfall
