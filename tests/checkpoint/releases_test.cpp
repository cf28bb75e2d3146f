// Folders that earlier releases wrote, each with two parts of one block of 100 bytes.
#include <cerrno>

#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

/// Release 0.4 recorded no name for its default, so this program's stands for it.
const std::string this_program = program_invocation_short_name;

class Released : public InAFolder {
 protected:
  void copy(const std::string& name, const std::string& subject) {
    options_.subject = subject;
    fs::remove_all(options_.folder);
    fs::create_directories(options_.folder);
    fs::copy(fs::path(RELEASED_FILES) / name, options_.folder, fs::copy_options::recursive);
  }

  /// Checks every byte, and saves step 10 in its place.
  void expect_to_go_on_from(std::uint64_t step) {
    Job job(2, options_);
    for (const auto& [rank, restored] : job.on_all<Restored>([&](Rank own, auto then) {
           job.members.at(own).restore(job.views[own], {own}, then);
         })) {
      ASSERT_TRUE(restored.ok()) << restored.error.message;
      EXPECT_EQ(restored.step, step);
      ASSERT_EQ(restored.blocks.size(), step > 0 ? 1 : 0);
      std::string text = std::to_string(step) + '/' + std::to_string(rank) + "/0";
      text.resize(100, static_cast<char>('a' + step + rank));
      for (const RestoredBlock& block : restored.blocks)
        EXPECT_TRUE(std::ranges::equal(block.bytes.as<char>(), text));
    }
    EXPECT_THAT(job.save(10, /*to_folder=*/true), all_succeed());
    EXPECT_EQ(attempts(), 1);
    Job(3, options_).expect_to_resume_from(10);
  }
};

TEST_F(Released, EachFolderOpensWhole) {
  struct Case {
    std::string name;
    std::string subject;
    std::uint64_t step;
  };
  for (const Case& old : {Case{"release-0.4/no-subject", this_program, 3},
                          {"release-0.4/killed-in-first-save", "survey 7", 0},
                          {"release-0.4/killed-in-save", "survey 7", 2},
                          {"release-0.4/killed-twice", this_program, 1},
                          {"release-0.4/killed-after-seal", "survey 7", 3},
                          {"release-0.5/subject", "survey 7", 3},
                          {"release-0.5/no-subject", "solver", 3},
                          {"release-0.5/two-programs", "master", 3},
                          {"release-0.5/two-programs", "worker", 3},
                          {"release-0.5/killed-in-first-save", "survey 7", 0},
                          {"release-0.5/killed-in-save", "survey 7", 2},
                          {"release-0.6/killed-in-removal", "survey 7", 3},
                          {"release-0.6/killed-in-finish", "survey 7", 0}}) {
    SCOPED_TRACE(old.name);
    copy(old.name, old.subject);
    expect_to_go_on_from(old.step);
  }
}

TEST_F(Released, AJobWithBothLevelsOpensThemToo) {
  options_.folder_every = std::chrono::milliseconds::max();
  for (const std::string release : {"release-0.4", "release-0.5"}) {
    copy(release + "/killed-in-save", "survey 7");
    expect_to_go_on_from(2);
  }
}

TEST_F(Released, AFolderWithTheOldDefaultSubjectIsNotTakenForAnotherSurveys) {
  copy("release-0.5/no-subject", "survey 8");
  EXPECT_THAT(Job(2, options_).restore(), all_refuse(R"(a checkpoint of "solver", and this job)"));
  copy("release-0.4/no-subject", "survey 8");
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("give the program's base name"));
}

// It is just what a backup has if it caught the draft of a first save that was then confirmed.
TEST_F(Released, ASealedFirstDraftOpensOnceItIsRenamedAsTheErrorSays) {
  copy("release-0.5/killed-after-first-seal", "survey 7");
  const fs::path draft = file("sealed").parent_path();
  const std::string name = "checkpoint-1" + draft.string().substr(draft.string().rfind('-'));
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("rename it to " + name));
  fs::rename(draft, draft.parent_path() / name);
  expect_to_go_on_from(1);
}

TEST_F(Released, AMissingSealIsNamed) {
  copy("release-0.4/no-subject", this_program);
  fs::remove(file("sealed"));
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("sealed is missing"));
  // That release's `finish`, if it was killed, leaves just what an incomplete copy has.
  copy("release-0.4/killed-in-finish", this_program);
  EXPECT_THAT(Job(2, options_).restore(), all_refuse("or remove its folder"));
}

TEST_F(Released, BackupsOfTwoHistoriesAreRefusedAndKept) {
  const std::string other = "checkpoint-1-212f032efb51c434";
  copy("release-0.4/no-subject", this_program);
  for (const bool is_upgraded : {false, true}) {
    if (is_upgraded) expect_to_go_on_from(3);
    fs::copy(fs::path(RELEASED_FILES "/release-0.4/killed-twice") / other,
             fs::path(options_.folder) / other);
    EXPECT_THAT(Job(2, options_).restore(), all_refuse("two jobs that began apart"));
    EXPECT_EQ(attempts(), 2);
    fs::remove_all(fs::path(options_.folder) / other);
  }
}

}  // namespace
}  // namespace landfall::test::saving
