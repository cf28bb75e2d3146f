#include "launch/output/rank_stream.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace landfall::launch {
namespace {

using bootstrap::Mark;

/// After that, nobody may be reading the output, and saves must go on all the same.
constexpr std::chrono::seconds time_to_print{1};

std::uint64_t excess(std::uint64_t one, std::uint64_t other) { return one - std::min(one, other); }

}  // namespace

void RankStream::open(os::Descriptor pipe, std::uint64_t window, const bootstrap::BoardSlot& slot,
                      std::size_t index) {
  pipe_ = std::move(pipe);
  window_ = window;
  slot_ = slot;
  index_ = index;
  if (struct stat status{}; ::fstat(pipe_.get(), &status) == 0)
    slot_.set(Mark::pipe, status.st_ino, index_);
}

std::uint64_t RankStream::unread() const {
  int count = 0;
  if (pipe_) ::ioctl(pipe_.get(), FIONREAD, &count);
  return count;
}

std::uint64_t RankStream::due(bool takes_all) const {
  return takes_all ? unread() : std::min(unread(), excess(printed_ + window_, taken_));
}

std::string RankStream::take(std::uint64_t most) {
  // The mark goes first, so that the rank finds each byte in it or in the pipe.
  slot_.set(Mark::taken, taken_ + most, index_);
  std::string bytes(most, '\0');
  bytes.resize(std::max<ssize_t>(::read(pipe_.get(), bytes.data(), most), 0));
  taken_ += bytes.size();
  if (bytes.size() < most) slot_.set(Mark::taken, taken_, index_);
  return bytes;
}

void RankStream::note_printed(std::uint64_t count) { excuse(printed_ += count); }

std::optional<RankStream::Debt> RankStream::new_debt(Clock::time_point now) {
  const std::uint64_t written = taken_ + unread();
  const std::uint64_t wanted =
      written > printed_ ? std::min(slot_.get(Mark::wanted, index_), written) : 0;
  if (wanted <= printed_) wanted_since_.reset();
  if (wanted <= std::max(printed_, told_)) return std::nullopt;
  if (!wanted_since_) wanted_since_ = now;
  if (now - *wanted_since_ < time_to_print) return std::nullopt;
  told_ = wanted;
  return Debt{excess(wanted, taken_), wanted};
}

void RankStream::excuse(std::uint64_t end) {
  safe_ = std::max(safe_, end);
  slot_.set(Mark::safe, safe_, index_);
}

}  // namespace landfall::launch
