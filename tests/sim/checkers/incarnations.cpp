#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"
#include "tests/sim/checkers/faults.hpp"

namespace landfall::sim {
namespace {

/// How long a receiver must have run, with another process in reach, to have heard its news.
constexpr Duration time_to_ask = 1s;

/// One completed receive, and a replacement of its sender.
class Case {
 public:
  Case(const History& history, const FaultIndex& faults, const Record& receive,
       const Life& replacement)
      : history_(history),
        faults_(faults),
        receiver_(*receive.life),
        old_(*receive.message->life),
        replacement_(replacement),
        done_(receive.done),
        lately_(done_.time - lease) {}

  [[nodiscard]] bool is_behind_a_fence() const {
    return has_acknowledged(receiver_, done_.time, done_);
  }

  [[nodiscard]] bool is_too_late() const {
    // A process that had been replaced itself is no rank of the job, and nobody called it.
    if (done_ < replacement_.joined || history_.is_superseded(receiver_, replacement_.joined)) {
      return false;
    }
    if (!has_run_lately(old_)) return true;
    // Nor does anybody call one that has been replaced since.
    const Time since = asking_since();
    // It cannot ask the replacement itself, whose address it does not know.
    const auto could_tell = [&](const Life& life) {
      return could_have_told(life, &life == &replacement_ ? lately_ : since);
    };
    return !history_.is_superseded(receiver_, done_) &&
           std::ranges::any_of(history_.lives, could_tell);
  }

 private:
  [[nodiscard]] bool has_acknowledged(const Life& life, Time by, Moment before = {}) const {
    return std::ranges::any_of(history_.fences, [&](const Fence& fence) {
      return fence.survivor == &life && fence.replacement == &replacement_ && fence.at.time <= by &&
             fence.at < before;
    });
  }

  [[nodiscard]] bool has_run_lately(const Life& life) const {
    const Time end = std::min({life.crashed.time, life.closed.time, done_.time});
    return end > lately_ && faults_.time_awake(life, lately_, end) > 0s;
  }

  /// Since when the receiver has run for `time_to_ask`. Its own pauses excuse nothing beyond a
  /// lease: after that it must ask when it wakes.
  [[nodiscard]] Time asking_since() const {
    Time since = done_.time - time_to_ask;
    while (since > lately_ && faults_.time_awake(receiver_, since, done_.time) < time_to_ask) {
      since -= 10ms;
    }
    return std::max(since, lately_);
  }

  /// Whether `life` has known of the replacement, and been within the receiver's reach, since then.
  [[nodiscard]] bool could_have_told(const Life& life, Time since) const {
    if (&life == &receiver_ || !life.is_active(done_) || history_.is_superseded(life, done_)) {
      return false;
    }
    const auto is_in_the_way = [&](const Fault* fault) {
      const bool parts_them = fault->kind == Fault::Kind::cut ||
                              fault->kind == Fault::Kind::noise ||
                              fault->kind == Fault::Kind::swallow || fault->life == &life;
      return parts_them && fault->start < done_.time && fault->end > since;
    };
    return knew_by(life, since) &&
           std::ranges::none_of(faults_.between(receiver_, life), is_in_the_way);
  }

  [[nodiscard]] bool knew_by(const Life& life, Time time) const {
    if (&life == &replacement_) return life.born.time <= time;
    const auto tells = [&](const Notice& notice) {
      return notice.at.time <= time && notice.event.generation >= replacement_.generation;
    };
    return (life.joined.time <= time && life.roster[old_.rank] >= replacement_.generation) ||
           has_acknowledged(life, time) ||
           std::ranges::any_of(life.notices_about(old_.rank), tells);
  }

  const History& history_;
  const FaultIndex& faults_;
  const Life& receiver_;
  const Life& old_;
  const Life& replacement_;
  const Moment done_;
  const Time lately_;
};

}  // namespace

void check_incarnations(const History& history, Verdict& verdict) {
  if (history.lives.size() == history.size) return;
  const FaultIndex faults(history);
  for (const Record& receive : history.records) {
    if (!receive.is_receive() || !receive.succeeded() || receive.message == nullptr) continue;
    const Life& sender = *receive.message->life;
    for (auto next = history.first_replacement(); next != history.lives.end(); ++next) {
      const Life& replacement = *next;
      if (replacement.rank != sender.rank || replacement.generation <= sender.generation) continue;
      const Case taken(history, faults, receive, replacement);
      verdict.require(!taken.is_behind_a_fence(), "old_incarnation", receive,
                      "took a message from behind a fence");
      verdict.require(!taken.is_too_late(), "old_incarnation", receive,
                      "took a message from an old process after its replacement had joined");
    }
  }
}

}  // namespace landfall::sim
