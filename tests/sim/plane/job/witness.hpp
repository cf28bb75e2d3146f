#pragma once

#include <set>

#include "landfall/view.hpp"
#include "tests/sim/plane/host/scheduler.hpp"

namespace landfall::sim::plane {

/// One process of the program, and what it has seen.
struct Life {
  Process& process;
  std::optional<Rank> rank;  ///< A spare has none until it has joined.
  std::uint32_t generation = 0;
  Time joined_at = never;
  std::uint64_t view = 0;
  Time view_began{};
  Time step_began{};    ///< Of the last step that it finished.
  Time last_sent_at{};  ///< Of the newest message that it has taken from another process.
  /// Somebody has asked to replace or retire it, so the log may have ended it without its knowing.
  bool is_unwanted = false;
  /// The commits, by view and number, that were made to do without it.
  std::set<std::pair<std::uint64_t, std::uint64_t>> consents{};
  bool has_left_as_planned = false;
  /// When it heard that it no longer holds its rank.
  Time deposed_at = never;
  /// The ranks whose processes it has given up on the log's word, since its view began.
  std::set<Rank> given_up{};
  /// Its replacement was a change of its own, and the witness has counted the majority for that.
  bool was_outvoted = false;

  [[nodiscard]] bool is_running() const { return !process.status; }
};

/// What each message outside the views holds.
struct Stamp {
  Rank rank;
  std::uint32_t generation;
  Time sent_at;
};

/// Judges what the programs see through the public interface. It knows nothing of the log.
class Witness {
 public:
  /// It does not return.
  using Condemn = std::function<void(std::string_view rule, const std::string& text)>;

  enum class Wait : std::uint8_t { barrier, commit };

  struct SeenView {
    std::map<Rank, std::uint32_t> generations;
    std::optional<Commit> committed;
  };

  explicit Witness(Condemn condemn) : condemn_(std::move(condemn)) {}

  template <typename... Args>
  void require(bool holds, std::string_view rule, fmt::format_string<Args...> format,
               Args&&... args) const {
    if (!holds) condemn_(rule, fmt::format(format, std::forward<Args>(args)...));
  }

  void note_join(Life& life, Rank rank, std::uint32_t generation);
  static void note_log_line(Life& life, std::string_view text);
  void note_view(Life& life, const View& view);
  void note_commit(const Life& life, std::uint64_t number, const Error& error);
  /// Before a commit that is made with that notice.
  void note_consent(const View& view, std::uint64_t number, const Notice& notice);
  void note_departure(Life& life);
  void note_message(Life& life, const Stamp& stamp);
  /// Of one that has just completed.
  void note_wait(const Life& life, Wait wait, Time posted_at) const;

  /// A commit's note names its view.
  static std::string note_for(std::uint64_t view) { return std::to_string(view); }
  [[nodiscard]] std::uint64_t newest_view() const;
  [[nodiscard]] bool is_in_newest_view(const Life& life) const;
  /// The highest number that a commit has succeeded with, or that a view has begun from.
  [[nodiscard]] std::uint64_t highest_commit() const { return highest_commit_; }
  [[nodiscard]] std::size_t commits() const { return confirmed_.size(); }

  std::deque<Life> lives;
  /// While one fault lasts, when it began. Waits are timed from then on.
  Time fault_began = never;
  /// Otherwise it hit only the keeper, and a barrier may wait for a member that waits for that.
  bool has_fault_hit_ranks = false;

 private:
  /// A commit's view, and its number.
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  static Place place_of(const std::optional<Commit>& commit);
  void check_succession(std::uint64_t earlier, std::uint64_t later) const;
  /// Whether it knows that it is out, and half of the view's running members stay and know it too.
  [[nodiscard]] bool is_outvoted(const Life& old) const;
  void check_majority(std::uint64_t number) const;
  void check_departure(const Life& life) const;
  void check_commit(Place place, bool has_succeeded, std::uint64_t view) const;

  Condemn condemn_;
  std::map<std::uint64_t, SeenView> views_;
  std::vector<Place> confirmed_;
  std::vector<Place> refused_;
  std::uint64_t highest_commit_ = 0;
};

}  // namespace landfall::sim::plane
