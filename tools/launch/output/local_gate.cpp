#include "launch/output/local_gate.hpp"

#include "bootstrap/background.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

bool flush(const std::vector<LabelledPipe>& pipes) {
  for (const LabelledPipe& pipe : pipes) {
    const std::uint64_t bytes = pipe.progress->written_to(pipe.path);
    std::optional<std::string> quote;
    while (!(quote = pipe.progress->quote_after(bytes))) std::this_thread::sleep_for(2ms);
    if (!quote->empty()) print_whole(stderr, *quote);
  }
  return is_all_written();
}

}  // namespace

bool LocalGate::may_finish(const FinishingView& view) {
  const std::scoped_lock lock(mutex_);
  return passes(flushes_[view], std::bind_front(flush, pipes_));
}

void LocalGate::answer(const bootstrap::BoardSlot& slot, const std::vector<LabelledPipe>& pipes,
                       Request& request) {
  if (!request.is_written.valid()) {
    const std::uint64_t asked = slot.get(bootstrap::Mark::asked);
    if (asked == 0 || asked <= slot.get(bootstrap::Mark::passed)) return;
    request.number = asked;
  }
  const auto check = [pipes] { return flush(pipes) && has_room_for_more(pipes[0].destination); };
  if (passes(request.is_written, check))
    slot.set(bootstrap::Mark::passed, std::exchange(request, {}).number);
}

bool LocalGate::passes(std::shared_future<bool>& is_written,
                       const std::function<bool()>& check) try {
  if (!is_written.valid()) is_written = bootstrap::in_background("sync the output", 5ms, check);
  if (is_written.wait_for(0s) != std::future_status::ready) return false;
  if (!is_written.get()) has_refused_ = true;
  return is_written.get();
} catch (const std::exception&) {
  is_written = {};  // It has lacked a descriptor or a thread, and tries again when it is asked.
  return false;
}

}  // namespace landfall::launch
