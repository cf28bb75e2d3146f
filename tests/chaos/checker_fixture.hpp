#pragma once

#include <gmock/gmock.h>

#include "tests/chaos/story.hpp"

namespace landfall::chaos {

/// Most tests first show that a history passes, then doctor it and name the one rule that breaks.
class Checker : public testing::Test, public Story {
 protected:
  void passes() const { EXPECT_THAT(broken_rules(), testing::IsEmpty()); }
  void breaks(const std::string& rule) const {
    EXPECT_THAT(broken_rules(), testing::ElementsAre(rule));
  }

  static void fail(Operation& operation, ErrorCode code, double seconds) {
    operation.code = code;
    operation.delivery = Delivery::unknown;
    operation.ready_us = at(seconds);
  }

  /// `victim` is cut off from 10 to 22 s. Ranks 0 and 1 lose each other at 16 s, and meet at 23 s.
  void long_cut(Rank victim = 1) {
    fault(Fault::Kind::cut, victim, 10, 22);
    apart(0, 1, 16, 23);
    apart(1, 0, 16, 23);
  }
};

}  // namespace landfall::chaos
