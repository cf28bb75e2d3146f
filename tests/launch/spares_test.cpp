#include "launch/pool/spares.hpp"

#include <gtest/gtest.h>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

bool any(const Berth&) { return true; }

TEST(SpareBerths, OfALostHostAreAwayUntilItIsBack) {
  Spares spares({{{"a"}, 0}, {{"b"}, 1}, {{"a"}, 0}});
  spares.note_loss("a", {});
  spares.put({{"a"}, 0});
  EXPECT_EQ(spares.take(any).value().slot.host, "b");
  EXPECT_FALSE(spares.take(any));
  spares.bring_back("a");
  EXPECT_EQ(spares.ready().size(), 3);
}

TEST(SpareBerths, PauseLongerForAHostThatFlaps) {
  Spares spares;
  Calendar::time_point now{1000h};
  const auto lose_after = [&](Calendar::duration use) {
    spares.bring_back("a");
    const Calendar::time_point lost_at = now + use;
    now = spares.note_loss("a", lost_at).until;
    EXPECT_EQ(spares.note_loss("a", lost_at + 1s).until, now);  // Each of its ranks tells of it.
    return now - lost_at;
  };
  EXPECT_EQ(lose_after(1min), 5s);
  EXPECT_EQ(lose_after(1min), 10s);
  EXPECT_EQ(lose_after(59min), 20s);
  for (int loss = 0; loss < 40; ++loss) EXPECT_LE(lose_after(1s), 1h);
  EXPECT_EQ(lose_after(1s), 1h);
  EXPECT_EQ(lose_after(1h), 5s);
}

TEST(SpareBerths, TriesOfALostHostChangeNoPageAndBecomeRare) {
  Spares spares({{{"a"}, 0}, {{"b"}, 1}, {{"c"}, 2}});
  const auto pages = [&] {
    Notebook notebook;
    spares.remember(notebook);
    return notebook.pages;
  };
  const Calendar::time_point lost_at{1000h};
  Spares::Absence& absence = spares.note_loss("a", lost_at);
  const Pages before = pages();
  unsigned tries = 0;
  for (auto now = lost_at; now < lost_at + 24h; now += 1s) {
    if (!absence.is_time_to_try(now)) continue;
    absence.note_try(now);
    ++tries;
    if (now == lost_at + 60s) {
      EXPECT_EQ(tries, 12);
    }
  }
  EXPECT_GT(tries, 288);
  EXPECT_LT(tries, 400);
  EXPECT_EQ(pages(), before);
  spares.note_loss("b", lost_at);
  EXPECT_EQ(pages().at("absence of a"), before.at("absence of a"));
}

TEST(SpareBerths, OutliveASupervisor) {
  Spares spares({{{"a"}, 0}, {{"b"}, 1}});
  Notebook notebook;
  spares.set_aside("a");
  spares.note_loss("b", {});
  spares.remember(notebook);
  spares.bring_back("a");
  spares.remember(notebook);
  Spares next;
  next.recall(notebook);
  EXPECT_EQ(next.take(any).value().slot.host, "a");
  EXPECT_FALSE(next.absences().contains("a"));
  EXPECT_EQ(next.absences().at("b").berths.size(), 1);
}

}  // namespace
}  // namespace landfall::launch
