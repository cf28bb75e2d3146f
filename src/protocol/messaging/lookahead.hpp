#pragma once

#include <array>
#include <optional>
#include <span>
#include <typeinfo>

#include "protocol/base/bundle.hpp"
#include "protocol/base/ledger.hpp"
#include "protocol/messaging/flows.hpp"

namespace landfall::protocol {

/// Brings into the cache what the next few frames, posts or members of a bundle will need. It
/// changes nothing.
///
/// Handling a message follows a chain of pointers, from a table to an operation and on to its
/// buffer, and each link of that chain may be a cache miss. So a scout goes ahead of the work, and
/// with each `step` takes one link for each of several messages. It never asks for many lines at
/// once, since the processor would drop most of them. See journal/one-matcher.md.
class Lookahead {
  /// What a scout knows of one message so far. A stage skips what it has no use for.
  struct Sighting {
    const Operation* operation = nullptr;
    Table<SourceBucket>::Chain receives{};
    Table<SendQueue>::Chain sends{};
    Key key{};
    std::uint64_t confirmed_id = 0;
  };

  /// Takes each message through a series of stages, which are two messages apart.
  class Scout {
   protected:
    explicit Scout(const Lookahead& lookahead) : lookahead_(lookahead) {}
    /// `find_next` is the first stage, and returns false when there are no more.
    template <typename... Stages>
    void advance(auto find_next, Stages... stages);

    const Lookahead& lookahead_;

   private:
    std::optional<std::array<Sighting, 16>> sightings_;  ///< A lone message needs none.
    std::size_t found_ = 0;
    std::size_t steps_ = 0;
  };

 public:
  Lookahead(const Ledger& ledger, PerSlice<Table<SourceBucket>>& receives,
            PerSlice<Table<SendQueue>>& sends)
      : ledger_(ledger), receives_(receives), sends_(sends) {}

  /// Null for any other job. Comparing the types themselves would compare their names.
  static const Operation* as_operation(const Job& job) {
    return &typeid(job) == &typeid(Operation) ? static_cast<const Operation*>(&job) : nullptr;
  }

  // Call a scout's `step` before each piece of work.

  class Frames : Scout {
   public:
    /// They need be neither verified nor whole.
    Frames(const Lookahead& lookahead, Rank peer, std::span<const std::byte> bytes);
    void step();

   private:
    Rank peer_;
    std::span<const std::byte> bytes_;
    bool is_useful_;
  };

  class Posts : Scout {
   public:
    explicit Posts(const Lookahead& lookahead) : Scout(lookahead) {}
    /// `job` is about to run, and its `next` leads to the others.
    void step(const Job& job);

   private:
    const Job* next_ = nullptr;
    bool has_begun_ = false;
  };

  class Members : Scout {
   public:
    /// For completing those of `members` that are still in the bundle. It takes the first step.
    Members(const Lookahead& lookahead, const Bundle& bundle, Bundle::Mask members);
    void step();

   private:
    const Bundle& bundle_;
    Bundle::Mask left_;
  };

 private:
  void find_chain(Sighting& message) const;

  const Ledger& ledger_;
  PerSlice<Table<SourceBucket>>& receives_;
  PerSlice<Table<SendQueue>>& sends_;
};

}  // namespace landfall::protocol
