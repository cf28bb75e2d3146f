#include "landfall/c_handles.hpp"
#include "membership/log.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

void keep_code(void* inbox, const landfall_completion* done) {
  (*static_cast<Inbox<landfall_code>*>(inbox))(done->code);
}

void keep_view(void* inbox, const landfall_completion*, landfall_view* view) {
  (*static_cast<Inbox<landfall_view*>*>(inbox))(view);
}

TEST(CNotices, LetARankLeaveAtACommit) {
  Inbox<landfall_code> codes;
  std::array<Inbox<landfall_view*>, 2> views;
  Nodes nodes(2);
  nodes.start_keeper();
  for (const Rank rank : {0, 1})
    ASSERT_EQ(landfall_next_view(c_node(nodes[rank]), keep_view, &views.at(rank)), landfall_ok);
  const std::unique_ptr<landfall_view, void (*)(landfall_view*)> view(views[0].next(),
                                                                      landfall_view_free);
  landfall_view_free(views[1].next());
  EXPECT_EQ(landfall_view_notice(view.get()), nullptr);

  ASSERT_EQ(landfall_view_on_notice(view.get(), true, keep_code, &codes), landfall_ok);
  membership::Log(membership::storage_of({.job_dir = nodes.job_dir()}))
      .plan(std::vector<Rank>{1}, membership::Plan::Step::due,
            membership::Plan::Deadline(std::chrono::milliseconds(1234)));
  ASSERT_EQ(codes.next(), landfall_ok);
  const landfall_notice* const notice = landfall_view_notice(view.get());
  ASSERT_NE(notice, nullptr);
  EXPECT_THAT(std::vector(notice->leaving, notice->leaving + notice->leaving_count),
              testing::ElementsAre(1));
  EXPECT_EQ(notice->coming_count, 0);
  EXPECT_EQ(notice->deadline_ms, 1234);

  EXPECT_EQ(
      landfall_view_commit_with_notice(view.get(), {1, nullptr, 0}, nullptr, keep_code, &codes),
      landfall_invalid_argument);
  ASSERT_EQ(
      landfall_view_commit_with_notice(view.get(), {1, nullptr, 0}, notice, keep_code, &codes),
      landfall_ok);
  EXPECT_EQ(codes.next(), landfall_ok);
  EXPECT_EQ(block_on<NextView>([&](auto then) { nodes[1].next_view(std::move(then)); }).error.code,
            ErrorCode::replaced);
}

}  // namespace
}  // namespace landfall::test
