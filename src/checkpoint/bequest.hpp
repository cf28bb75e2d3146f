#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "checkpoint/courier.hpp"
#include "checkpoint/heir.hpp"

namespace landfall::checkpoint {

/// Gives images to processes that stay, until each image is in two of their racks, or else on two
/// hosts, or nobody is left to ask. One of its holders must not be among the `Heir::doomed`. Only a
/// process's own answer counts. All else that is known of it just saves questions.
class Bequest {
 public:
  enum class Outcome : std::uint8_t {
    safe,     ///< Or as safe as those that stay can make it, which may be nobody.
    exposed,  ///< An image lacks a holder, since a process had no room or was out of reach.
    /// And one has none at all, for all that is known. But no process has said that it stays.
    stranded,
    lost,  ///< The same, though one has.
  };

  /// `sites` has those of the ranks as they were last seen.
  Bequest(Courier::Trip& trip, Heir& heir, const Images& images, Rank partner,
          std::vector<Site> sites);

  /// Blocks. The `other_keepers`, by rank and generation, were given the same images.
  Outcome run(const std::map<Rank, std::uint32_t>& other_keepers);
  /// Whether some image has no holder at all.
  [[nodiscard]] bool has_last_copies() const;

 private:
  using Process = Courier::Trip::Process;

  struct Candidate {
    enum class State : std::uint8_t { unasked, greeted, willing, receiving, out };

    wire::Member member;
    Site site;
    State state = State::unasked;
    bool has_taken_bytes = false;
    bool is_only_silent = false;  ///< If it is out.
    Clock::duration asked_at{};
    Clock::duration round_trip{};  ///< Of its quickest answer.
    std::size_t question_bytes = 16 << 10;
    Seat seat = 0;                     ///< In `hosts_`.
    std::vector<std::uint64_t> has{};  ///< How many bytes of each image, once it is willing.
  };
  struct Item {
    ImageName name;
    Parcel image;
    std::vector<const Candidate*> holders{};
    bool is_on_two_hosts = false;
  };

  void give_away();
  [[nodiscard]] bool may_keep_copies(const std::map<Rank, std::uint32_t>& processes) const;
  bool give_up_on_racks();
  void ask_who_leaves();
  void find_candidates();
  [[nodiscard]] const Process* process_of(const Candidate& candidate) const;
  [[nodiscard]] std::size_t count(Candidate::State state) const;
  void rule_out_leavers();
  void rule_out(Candidate& candidate);
  void give_up_on(Candidate& candidate);
  void give_up_on_the_silent();
  [[nodiscard]] bool is_time_up() const;
  bool are_apart(const Candidate& one, const Candidate& other);
  [[nodiscard]] bool is_doomed(const Candidate& candidate) const;
  [[nodiscard]] bool is_only_with_the_doomed(const Item& item) const;
  bool is_on_two_hosts(Item& item);
  bool is_safe(Item& item);
  bool would_gain(Item& item, const Candidate& holder, bool only_last_copies);
  void greet(std::size_t most_at_once);
  void greet(Candidate& candidate);
  bool keep_sending();
  bool send_next_pieces(Candidate& candidate, bool only_last_copies);
  void ask(Candidate& candidate, Candidate::State state, std::string question,
           std::vector<std::size_t> items);
  void take_answer(Candidate& candidate, std::span<const std::size_t> items, std::string answer);

  Courier::Trip& trip_;
  Heir& heir_;  ///< It collects who is leaving.
  /// `landfall retire` does not count on a process that is leaving, so later ones do not matter.
  std::vector<std::uint64_t> doomed_ = heir_.doomed();
  Rank partner_;
  std::vector<Site> sites_;
  std::vector<Item> items_;
  std::deque<Candidate> candidates_;
  std::set<std::uint64_t> known_lives_;
  std::optional<Hosts> hosts_;     ///< Of the candidates that may stay. It is made when needed.
  Clock::duration progress_at_{};  ///< When a candidate last had more of an image.
  Clock::duration answered_at_{};
  bool has_missed_any_ = false;
  bool heeds_racks_ = true;  ///< A whole rack then counts as one host.
};

}  // namespace landfall::checkpoint
