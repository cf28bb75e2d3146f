#include "protocol/inspections.hpp"

#include "protocol/messaging/context.hpp"

namespace landfall::protocol {

void Inspections::ask(Answer answer) {
  constexpr unsigned most_answered_singly = 16;
  if (answered_singly_ == most_answered_singly) return waiting_.push_back(std::move(answer));
  ++answered_singly_;
  answer(std::make_shared<const Snapshot>(reporter_.snapshot()));
}

void Inspections::finish_run(bool has_backlog) {
  if (!has_backlog) answered_singly_ = 0;
  if (waiting_.empty()) return;
  const auto snapshot = std::make_shared<const Snapshot>(reporter_.snapshot());
  for (Answer& answer : std::exchange(waiting_, {})) answer(snapshot);
}

}  // namespace landfall::protocol
