#pragma once

#include <string>
#include <vector>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// What a process of `landfall chaos views` records.
struct ViewNote {
  enum class Kind : std::uint64_t {
    began = 1,    ///< It was given the view. `number` is the commit that came with it, or 0.
    worked,       ///< It has finished the view's first round.
    committed,    ///< Its commit of `number` succeeded.
    refused,      ///< That commit failed with `revoked`.
    wrong_answer  ///< A block or a sum was not what the view's members should have given.
  };

  Kind kind{};
  Micros at_us = 0;
  std::uint64_t view = 0;
  std::uint64_t number = 0;  ///< Commits are numbered so that they rise over the whole job.
  RankSet members = 0;
  std::uint64_t generations = 0;  ///< A hash of the members'.
};

/// One process's notes.
struct ViewRecord {
  std::string name;  ///< Such as "3.1", for rank 3's second process.
  Rank rank = 0;
  std::vector<ViewNote> notes{};
};

}  // namespace landfall::chaos
