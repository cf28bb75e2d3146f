#include "wire/view_report.hpp"

#include "wire/layout.hpp"

namespace landfall::wire {
namespace {

/// The three lists and the note follow it.
struct Header {
  std::uint64_t changes = 0;
  std::uint64_t view = 0;
  std::uint64_t commit_view = 0;
  std::uint64_t commit_number = 0;
  std::uint32_t unreachable = 0;
  std::uint32_t closed = 0;
  std::uint32_t broken = 0;
  std::uint32_t peer_timeout_ms = 0;
  std::uint16_t is_over = 0;
  std::uint16_t is_ready = 0;
  std::uint16_t has_commit = 0;
  std::uint8_t knows_a_sure_keeper = 0;
  std::uint8_t knows_more = 0;
  Legacy legacy{};
  std::uint64_t keeper = 0;
  std::uint64_t term = 0;
  std::uint16_t is_settling = 0;
  std::uint16_t uses_views = 0;
  std::uint32_t call_ms = 0;
  std::uint64_t vouched_changes = 0;
  std::uint64_t answered_round = 0;
};
static_assert(sizeof(Header) == 144);

std::vector<Rank> take_ranks(std::string_view& bytes, std::size_t count) {
  std::vector<Rank> ranks(count);
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(ranks.data()), count * sizeof(Rank)));
  return ranks;
}

}  // namespace

std::string encode(const ViewReport& report) {
  const Commit commit = report.commit.value_or(Commit{});
  const Header header{report.changes,
                      report.view,
                      commit.view,
                      commit.number,
                      static_cast<std::uint32_t>(report.unreachable.size()),
                      static_cast<std::uint32_t>(report.closed.size()),
                      static_cast<std::uint32_t>(report.broken.size()),
                      report.peer_timeout_ms,
                      report.is_over,
                      report.is_ready,
                      report.commit.has_value(),
                      report.knows_a_sure_keeper,
                      report.knows_more,
                      report.legacy,
                      report.keeper,
                      report.term,
                      report.is_settling,
                      report.uses_views,
                      report.call_ms,
                      report.vouched_changes,
                      report.answered_round};
  std::string bytes;
  append(bytes, bytes_of(header));
  append(bytes, std::as_bytes(std::span(report.unreachable)));
  append(bytes, std::as_bytes(std::span(report.closed)));
  append(bytes, std::as_bytes(std::span(report.broken)));
  return bytes + commit.note;
}

std::optional<ViewReport> decode_view_report(std::string_view bytes) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  const auto header = load<Header>(std::as_bytes(std::span(bytes)));
  bytes.remove_prefix(sizeof header);
  if (bytes.size() / sizeof(Rank) < std::size_t{header.unreachable} + header.closed + header.broken)
    return std::nullopt;
  return ViewReport{
      header.changes,
      header.view,
      header.is_over != 0,
      header.is_ready != 0,
      header.peer_timeout_ms,
      take_ranks(bytes, header.unreachable),
      take_ranks(bytes, header.closed),
      take_ranks(bytes, header.broken),
      header.has_commit != 0
          ? std::optional(Commit{header.commit_view, header.commit_number, std::string(bytes)})
          : std::nullopt,
      header.legacy,
      header.keeper,
      header.term,
      header.is_settling != 0,
      header.call_ms,
      header.uses_views != 0,
      header.knows_a_sure_keeper != 0,
      header.knows_more != 0,
      header.vouched_changes,
      header.answered_round};
}

}  // namespace landfall::wire
