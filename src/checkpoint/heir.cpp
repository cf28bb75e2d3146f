#include "checkpoint/heir.hpp"

#include <algorithm>

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

void Heir::set_members(std::span<const Rank> members) {
  const std::scoped_lock lock(mutex_);
  members_.assign(members.begin(), members.end());
  for (const Rank member : members) {
    if (!waiting_.contains(member)) leavers_[member] = 0;
  }
}

void Heir::stop_taking() {
  const std::scoped_lock lock(mutex_);
  is_taking_ = false;
}

void Heir::answer(Rank source, std::span<const std::byte> question, Reply reply) {
  if (question.size() < sizeof(Heading)) return;
  const auto [ask, sender] = wire::load<Heading>(question);
  const std::scoped_lock lock(mutex_);
  if (ask == Ask::take) return reply(is_taking_ ? take(question.subspan(sizeof(Heading))) : "");

  leavers_[source] = sender;
  waiting_.erase(source);
  const bool do_all_leave =
      std::ranges::all_of(members_, [this](Rank rank) { return leavers_[rank] != 0; });
  if (!do_all_leave && ask == Ask::who_leaves) {
    waiting_.emplace(source, std::move(reply));
    return;
  }
  std::string marks;
  for (const Mark mark : leavers_) append(marks, mark);
  reply(marks);
  if (!do_all_leave) return;
  for (auto& [rank, held] : std::exchange(waiting_, {})) held(marks);
}

std::string Heir::take(std::span<const std::byte> pieces) {
  std::string answer;
  append(answer, kernel_);
  while (pieces.size() >= sizeof(Piece)) {
    const auto piece = wire::load<Piece>(pieces);
    pieces = pieces.subspan(sizeof(Piece));
    if (piece.size > pieces.size()) break;
    const std::uint64_t has = copies_->take(piece, pieces.first(piece.size));
    pieces = pieces.subspan(piece.size);
    append(answer, has);
    if (has == Copies::refused && piece.offset == 0 && !std::exchange(has_warned_, true)) {
      detail::log_warning(node_,
                          "members are leaving before `finish`, and this rank has no room for more "
                          "of their copies of the checkpoint");
    }
  }
  return answer;
}

}  // namespace landfall::checkpoint
