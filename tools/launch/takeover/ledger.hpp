#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "launch/base/notebook.hpp"
#include "launch/base/place.hpp"
#include "membership/storage.hpp"
#include "wire/codec.hpp"

// A job is *lasting* if it outlives its supervisor. Each of its agents has a copy of the *ledger*,
// which is all that the next supervisor needs. See docs/internals/takeover.md.
namespace landfall::launch {

/// One life of an agent. That keeps nothing on a disk, so it never comes back with an old ledger.
struct Voter {
  std::uint64_t life = 0;  ///< 0: the place has none.
  std::string host{};
  std::uint16_t port = 0;
  std::uint32_t weight = 0;  ///< How many ranks the job has there.
  bool is_going = false;
  std::string address{};  ///< See `AgentSetup::address`.

  bool operator==(const Voter&) const = default;
  static auto fields(auto& m) {
    return std::tie(m.life, m.host, m.port, m.weight, m.is_going, m.address);
  }
};

using Voters = std::map<Place, Voter>;
struct Record {
  Position after{};  ///< Zeros: it is the whole ledger.
  Position at{};
  std::string entries{};  ///< Of the job's log.
  Pages pages{};
  Voters voters{};  ///< Those that it changes.
  /// What the voters were before the last change, where that may not be settled yet.
  Voters earlier{};

  static auto fields(auto& m) {
    return std::tie(m.after, m.at, m.entries, m.pages, m.voters, m.earlier);
  }
};

using VoteOf = absl::FunctionRef<bool(Place, const Voter&)>;

class Ledger {
 public:
  /// Does nothing unless the record is newer, and follows on.
  void apply(const Record& record);
  /// What brings a copy from there to here.
  [[nodiscard]] std::vector<Record> records_after(const Position& position) const;

  /// A supervisor's first record, which must be settled before it does anything else.
  [[nodiscard]] Record opening_of(std::uint64_t term) const;
  /// The record after a settled one. It has those of the `pages` and `voters` that are news.
  [[nodiscard]] Record next(const Pages& pages, const Voters& voters) const;

  /// Whether half of the weight is in favour, of the voters and of the earlier ones. That settles a
  /// record.
  [[nodiscard]] bool has_half(VoteOf vote_of) const { return least_lead(vote_of) >= 0; }
  /// Over half elects a supervisor. So one of them has each record that was settled.
  [[nodiscard]] bool has_most(VoteOf vote_of) const { return least_lead(vote_of) > 0; }

  [[nodiscard]] const Position& position() const { return position_; }
  [[nodiscard]] const Pages& pages() const { return pages_; }
  /// There are none until the job's agents have all come.
  [[nodiscard]] const Voters& voters() const { return voters_; }
  [[nodiscard]] const Voters& earlier() const { return earlier_; }
  [[nodiscard]] bool has_entries() const { return log_length_ > 0; }
  [[nodiscard]] std::vector<membership::Entry> entries() const;

 private:
  [[nodiscard]] std::int64_t least_lead(VoteOf vote_of) const;

  Position position_;
  std::shared_ptr<membership::Storage> log_ = membership::storage_for_keeper({});
  std::uint64_t log_length_ = 0;
  Pages pages_;
  Voters voters_;
  Voters earlier_;
  std::deque<Record> recent_;
};

}  // namespace landfall::launch
