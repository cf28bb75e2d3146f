#include "launch/output/deputies.hpp"

#include <gtest/gtest.h>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Earlier = Deputies::Earlier;

constexpr OutputFile old_output{1, 0};
constexpr OutputFile output{2, 0};
constexpr OutputFile errors{2, 1};

/// The supervisor of the second term is in place 0, and all hosts have answered.
Deputies among(Place hosts, OutputNote note = {}) {
  Deputies deputies(0, 2, std::move(note));
  for (Place place = 0; place < hosts; ++place)
    deputies.all[place] = {.is_surveyed = true, .is_heard = true};
  return deputies;
}

std::uint64_t advance(Deputies& deputies) {
  deputies.advance(/*is_hurried=*/false);
  return size_in(deputies.confirmed(), output);
}

TEST(Deputies, ConfirmWhatAllInStepHave) {
  Deputies deputies = among(3);
  deputies.own_sizes[output] = 300;
  deputies.all[1].sizes[output] = 300;
  deputies.all[2].sizes[output] = 100;
  EXPECT_EQ(advance(deputies), 100U);
  deputies.all[2].busy_for = 6s;
  EXPECT_EQ(advance(deputies), 300U);
}

TEST(Deputies, NeverConfirmWithOneCopyWhileAnotherMayCome) {
  Deputies deputies = among(2);
  deputies.own_sizes[output] = deputies.all[0].sizes[output] = 300;
  deputies.all[1].is_heard = false;
  EXPECT_EQ(advance(deputies), 0U);
  deputies.all[1].has_failed = true;
  EXPECT_EQ(advance(deputies), 300U);
  EXPECT_TRUE(deputies.have_all_failed());
}

TEST(Deputies, OneThatIsFarBehindHoldsUpNothingUnlessItIsTheLast) {
  Deputies deputies = among(2);
  deputies.own_sizes[output] = deputies.all[1].sizes[output] = 10 << 20;
  advance(deputies);
  deputies.all[2] = {.is_surveyed = true, .is_heard = true};
  deputies.own_sizes[output] = deputies.all[1].sizes[output] = 11 << 20;
  EXPECT_EQ(advance(deputies), 11U << 20);
  deputies.all.erase(1);
  deputies.own_sizes[output] = 12 << 20;
  EXPECT_EQ(advance(deputies), 11U << 20);
}

TEST(Deputies, OldAndNewOutputTakeTurns) {
  Deputies deputies = among(2);
  deputies.own_sizes = {{old_output, 1 << 30}, {output, 500}, {errors, 20}};
  EXPECT_EQ(deputies.next_errand(deputies.all[1]).value().file, errors);
  EXPECT_EQ(deputies.next_errand(deputies.all[1]).value().file, old_output);
  deputies.all[1].sizes[errors] = 20;
  EXPECT_EQ(deputies.next_errand(deputies.all[1]).value().file, output);
}

TEST(Deputies, ADrainNeedsTwoWholeCopiesThatStay) {
  Deputies deputies = among(4);
  deputies.going = {0, 1};
  deputies.own_sizes[old_output] = deputies.all[1].sizes[old_output] = 100;
  EXPECT_FALSE(deputies.stays_safe());
  deputies.all[2].sizes[old_output] = 100;
  EXPECT_FALSE(deputies.stays_safe());
  deputies.all[3].has_failed = true;
  EXPECT_TRUE(deputies.stays_safe());
  deputies.all[2].has_failed = true;
  EXPECT_FALSE(deputies.stays_safe());
}

TEST(Deputies, EarlierOutputIsLostOnlyOnceNoHolderCanHaveIt) {
  Deputies deputies = among(2, {.confirmed = {{old_output, 100}, {{1, 1}, 0}}});
  deputies.all[1] = {};
  EXPECT_EQ(deputies.earlier(), Earlier::sought);
  deputies.all.erase(1);
  EXPECT_EQ(deputies.earlier(), Earlier::lost);
  deputies.own_sizes[old_output] = 100;
  EXPECT_EQ(deputies.earlier(), Earlier::found);
}

}  // namespace
}  // namespace landfall::launch
