// This test program has its own `write`, `close` and `faccessat`, which can fail as on a network
// file system.

#include <dlfcn.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>

#include "landfall/landfall.hpp"
#include "tests/support/temporary_folder.hpp"

namespace {

enum class Fault { none, close_fails, short_writes, short_write_then_full, files_seem_absent };
std::atomic<Fault> fault = Fault::none;

bool is_draft(int descriptor) {
  std::error_code ignored;
  const auto path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), ignored);
  return path.filename().string().starts_with(".draft-");
}

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved
extern "C" int close(int descriptor) {
  const bool fails = fault == Fault::close_fails && is_draft(descriptor);
  const int result = original<int(int)>("close")(descriptor);
  return fails ? fail_with(EDQUOT) : result;
}

extern "C" ssize_t write(int descriptor, const void* data, size_t size) {
  if ((fault == Fault::short_writes || fault == Fault::short_write_then_full) &&
      is_draft(descriptor)) {
    const bool is_first = lseek(descriptor, 0, SEEK_CUR) == 0;
    if (fault == Fault::short_write_then_full && !is_first) return fail_with(ENOSPC);
    size = std::min<size_t>(size, 1);
  }
  return original<ssize_t(int, const void*, size_t)>("write")(descriptor, data, size);
}

extern "C" int faccessat(int folder, const char* name, int mode, int flags) noexcept {
  if (fault == Fault::files_seem_absent) return fail_with(ENOENT);
  return original<int(int, const char*, int, int)>("faccessat")(folder, name, mode, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class JobFolderIo : public testing::Test {
 protected:
  ~JobFolderIo() override { fault = Fault::none; }

  /// The error's message, or nothing.
  std::string join_with(Fault injected) {
    fault = injected;
    Options options;
    options.job_dir = folder_.path();
    options.interface = "lo";
    try {
      Node::join(options, pool_);
      return "";
    } catch (const Exception& error) {
      return error.what();
    }
  }

  TemporaryFolder folder_;
  ThreadPool pool_{1, WorkerClass::normal};
};

TEST_F(JobFolderIo, AFailedCloseFailsTheJoinAndPublishesNothing) {
  EXPECT_THAT(join_with(Fault::close_fails), AllOf(HasSubstr("job folder"), HasSubstr("quota")));
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
  EXPECT_EQ(join_with(Fault::none), "");
}

TEST_F(JobFolderIo, AFullDiskIsNamedAndLeavesNoDraft) {
  EXPECT_THAT(join_with(Fault::short_write_then_full), HasSubstr("No space left"));
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
}

TEST_F(JobFolderIo, ACachedLookUpThatMissesAFileFailsNothing) {
  EXPECT_EQ(join_with(Fault::files_seem_absent), "");
}

TEST_F(JobFolderIo, AShortWriteIsContinued) { EXPECT_EQ(join_with(Fault::short_writes), ""); }

}  // namespace
}  // namespace landfall::test
