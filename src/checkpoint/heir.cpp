#include "checkpoint/heir.hpp"

#include <algorithm>

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

constexpr std::string_view no_kernel("\0\0\0\0\0\0\0\0", sizeof(std::uint64_t));

}  // namespace

Site site_of_heir(const Channel& node) {
  return {.kernel = this_kernel(), .rack = detail::site_of(node).rack};
}

void Heir::set_members(const View& view) {
  const std::scoped_lock lock(mutex_);
  members_.clear();
  for (const Rank rank : view.members()) members_[rank] = view.generation_of(rank) + 1;
}

void Heir::stop_taking() {
  const std::scoped_lock lock(mutex_);
  is_taking_ = false;
  leavers_[node_.rank()] = detail::generation_of(node_) + 1;
}

std::string Heir::list_of_leavers() const {
  std::string answer(no_kernel);
  for (const Mark mark : leavers_) append(answer, mark);
  return answer;
}

bool Heir::note_leavers(std::string_view answer) {
  const std::scoped_lock lock(mutex_);
  if (!answer.starts_with(no_kernel) ||
      answer.size() != no_kernel.size() + leavers_.size() * sizeof(Mark))
    return false;
  const auto marks = std::as_bytes(std::span(answer.substr(no_kernel.size())));
  for (std::size_t rank = 0; rank < leavers_.size(); ++rank)
    leavers_[rank] = std::max(leavers_[rank], wire::load<Mark>(marks.subspan(rank * sizeof(Mark))));
  return true;
}

std::vector<Heir::Mark> Heir::leavers() {
  const std::scoped_lock lock(mutex_);
  return leavers_;
}

Inventory Heir::inventory() {
  const std::scoped_lock lock(mutex_);
  Inventory inventory{.saves_in_memory = !members_.empty(), .is_leaving = !is_taking_};
  // If only one process goes, the other keeper of each part stays.
  for (const auto& [name, image] : copies_->images()) {
    if (doomed_.empty() || copies_->promise(name) > 0) inventory.images.push_back(name);
  }
  inventory.doomed.assign(doomed_.begin(), doomed_.end());
  return inventory;
}

std::vector<std::uint64_t> Heir::doomed() {
  const std::scoped_lock lock(mutex_);
  return {doomed_.begin(), doomed_.end()};
}

void Heir::note_doomed(std::span<const std::byte> lives) {
  const std::scoped_lock lock(mutex_);
  for (; lives.size() >= sizeof(std::uint64_t); lives = lives.subspan(sizeof(std::uint64_t)))
    doomed_.insert(wire::load<std::uint64_t>(lives));
}

void Heir::answer(Rank source, std::span<const std::byte> question, Reply reply) {
  if (question.size() < sizeof(Heading)) return;
  const auto [ask, sender, doomed] = wire::load<Heading>(question);
  question = question.subspan(sizeof(Heading));
  if (doomed > question.size() / sizeof(std::uint64_t)) return;
  note_doomed(question.first(doomed * sizeof(std::uint64_t)));
  question = question.subspan(doomed * sizeof(std::uint64_t));
  const std::scoped_lock lock(mutex_);
  leavers_[source] = std::max(leavers_[source], sender);
  if (ask == Ask::take || ask == Ask::look)
    return reply(is_taking_ ? take(ask, question) : list_of_leavers());

  waiting_.erase(source);
  const bool do_all_leave = std::ranges::all_of(
      members_, [this](const auto& member) { return leavers_[member.first] >= member.second; });
  if (!do_all_leave && ask == Ask::who_leaves) {
    waiting_.emplace(source, std::move(reply));
    return;
  }
  const std::string marks = list_of_leavers();
  reply(marks);
  if (!do_all_leave) return;
  for (auto& [rank, held] : std::exchange(waiting_, {})) held(marks);
}

std::string Heir::take(Ask ask, std::span<const std::byte> pieces) {
  std::string answer;
  append(answer, site_.kernel);
  append(answer, site_.rack);
  while (pieces.size() >= sizeof(Piece)) {
    const auto piece = wire::load<Piece>(pieces);
    pieces = pieces.subspan(sizeof(Piece));
    if (piece.size > pieces.size()) break;
    std::uint64_t has = ask == Ask::take ? copies_->take(piece, pieces.first(piece.size)) : 0;
    if (ask == Ask::look || has == piece.image_bytes) has = copies_->promise(piece.name);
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
