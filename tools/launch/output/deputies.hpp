#pragma once

#include <set>

#include "launch/base/place.hpp"
#include "launch/output/output_folder.hpp"
#include "wire/rank_set.hpp"

// Each supervisor of a detached job prints into two files of its own, in the job's folder on its
// host. A few agents, the *deputies*, keep copies of all those files and get the status, so
// `landfall attach` can do with any of them. A supervisor fetches from them what its own host has
// missed. docs/internals/output.md has the rules.
namespace landfall::launch {

/// What the ledger says of the output. It may be a second old.
struct OutputNote {
  OutputSizes confirmed{};
  wire::RankSet holders{};  ///< Places.

  static auto fields(auto& m) { return std::tie(m.confirmed, m.holders); }
};

/// Who has how much of the output, and what follows from that. It does no I/O.
class Deputies {
 public:
  /// With the supervisor's own host, which is usually one of them.
  static constexpr std::size_t usual_count = 5;

  struct Deputy {
    OutputSizes sizes{};  ///< On its disk.
    bool is_surveyed = false;
    bool is_heard = false;
    std::optional<Clock::duration> busy_for{};  ///< With an errand.
    bool is_fetching = false;
    bool carries_backlog = false;
    bool has_failed = false;
    bool is_owed_a_word = false;
    bool is_backlogs_turn = false;
    /// Of old output, so much goes at a time. The ledger's records wait behind it on the link.
    std::uint64_t backlog_bytes = 64 << 10;

    /// One that is not holds up no rank's output, as long as another is.
    [[nodiscard]] bool is_prompt() const;
    [[nodiscard]] bool is_hopeless() const;
    void end_errand();
  };

  struct Errand {
    bool is_fetch = false;
    OutputFile file{};
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
  };

  /// `own` is the supervisor's place.
  Deputies(Place own, std::uint32_t term, OutputNote note)
      : own_(own), term_(term), note_(std::move(note)) {}

  /// On the disk of the supervisor's host.
  OutputSizes own_sizes;
  bool can_fetch = true;
  std::map<Place, Deputy> all;
  /// They are being drained, or have been told to end.
  std::set<Place> going;
  /// Those among them that need not wait.
  std::set<Place> dismissed;

  /// `heard` are all places that have an agent which is.
  void choose(std::vector<Place> heard);
  /// Earlier terms' files take turns with this one's, so that neither waits for the other.
  std::optional<Errand> next_errand(Deputy& deputy) const;

  /// Of this term's files. No one host's loss can take that much.
  [[nodiscard]] const OutputSizes& confirmed() const { return confirmed_; }
  /// Confirms what every deputy in step has, if one of those is another host. Without one, it goes
  /// on only if none can come, or if it `is_hurried`.
  void advance(bool is_hurried);
  /// Whether deputies are there, and none can write.
  [[nodiscard]] bool have_all_failed() const;

  /// Whether this host and all prompt deputies have all that has been confirmed.
  [[nodiscard]] bool are_level() const;
  [[nodiscard]] bool is_whole(const Deputy& deputy) const;
  /// Whether two hosts that stay have that, or the only one that could.
  [[nodiscard]] bool stays_safe() const;
  [[nodiscard]] bool may_one_stay() const;

  enum class Earlier : std::uint8_t { found, sought, lost };
  /// What earlier supervisors have confirmed.
  [[nodiscard]] Earlier earlier() const;
  [[nodiscard]] const OutputNote& note() const { return note_; }
  void update_note();

 private:
  [[nodiscard]] std::optional<OutputFile> wanted_from(const Deputy& deputy) const;
  [[nodiscard]] bool has_all_here() const;
  [[nodiscard]] bool is_in_step(const Deputy& deputy) const;

  Place own_;
  std::uint32_t term_;
  OutputNote note_;
  OutputSizes confirmed_{{{term_, 0}, 0}, {{term_, 1}, 0}};
};

}  // namespace landfall::launch
