#include "launch/process/guardian.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>
#include <thread>

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

// Reads "+ GROUP" and "- GROUP" until the launcher is gone. A group that names a session stands for
// all in that session, if /proc is that of this namespace. The second rm is for a file that a
// dying rank made during the first. It waits inside the job folder, since that path may lead to
// another job's by then.
constexpr const char* clean_up = R"(
trap '' HUP INT QUIT TERM USR1 USR2 ALRM XCPU VTALRM PROF IO PWR $(seq 34 64)
[ /proc/self -ef /proc/$$ ] && list='cat /proc/[0-9]*/stat' || list=:
[ -z "$2" ] || cd "$2" || set -- "$1"
groups=$(awk -v list="$list" '$1 == "+" { live[$2] } $1 == "-" { delete live[$2] }
  END { for (group in live) { print "-" group; is_any = 1 }
        while (is_any && (list | getline) > 0) if (sub(/.*\) /, "") && $4 in live) print "-" $3 }')
[ -z "$groups" ] || kill -s KILL -- $groups
remove() {
  [ -z "$2" ] || {
    find . -name 'checkpoint-*' -prune -o ! -type d ! -name replay-report -exec rm -f {} +
    find . -mindepth 1 -type d ! -path '*/checkpoint-*' -empty -delete
  }
  rm -rf -- "$1" && { [ ! "$2" -ef . ] || rmdir -- "$2"; }
}
remove "$@" || { sleep 1; remove "$@"; } || [ -z "$2" ] || : >left-by-landfall
)";

/// Whether it holds only the checkpoints and reports that an earlier launcher has left in a folder
/// of its own.
bool is_left_over(const fs::path& folder) {
  const fs::path mark = folder / "left-by-landfall";
  if (!exists(mark)) return false;
  for (fs::recursive_directory_iterator entry(folder), end; entry != end; ++entry) {
    const std::string name = entry->path().filename();
    if (name.starts_with("checkpoint-") || name == "replay-report") {
      entry.disable_recursion_pending();
    } else if (!is_directory(entry->symlink_status()) && entry->path() != mark) {
      return false;
    }
  }
  return true;
}

/// Returns false if the folder is the user's.
bool make_job_dir(const fs::path& folder) {
  if (fs::is_directory(folder)) return is_left_over(folder);
  const std::string action = "make the job folder " + folder.string();
  checked(::mkdir(folder.c_str(), S_IRWXU), action.c_str());
  return true;
}

/// The folder stays empty until a rank joins, which may be long after another launcher has looked.
/// Where the file system has no such locks, the jobs' ids keep them apart.
os::Descriptor claim_job_dir(const fs::path& folder) {
  os::Descriptor claim(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto refuse = [&](const char* why) {
    throw std::invalid_argument(
        fmt::format("the job folder {} {}: name a new one", folder.string(), why));
  };
  if (!fs::is_empty(folder) && !is_left_over(folder)) refuse("is not empty");
  if (::flock(claim.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    refuse("is in use by another job");
  return claim;
}

fs::path make_scratch() {
  std::error_code error;
  fs::path parent = fs::temp_directory_path(error);
  if (error) throw std::system_error(error, "cannot use the folder that TMPDIR names");
  parent = fs::absolute(parent);
  const std::string action = "make a folder in " + parent.string();
  std::string name = parent / "landfall-XXXXXX";
  checked(::mkdtemp(name.data()) != nullptr ? 0 : -1, action.c_str());
  return name;
}

}  // namespace

Guardian::Guardian(const fs::path& job_dir)
    : scratch_(make_scratch()),
      job_dir_(job_dir.empty() ? scratch_ / "job" : fs::absolute(job_dir)) {
  try {
    Command command{"/bin/sh", "-c", clean_up, "landfall-guardian", scratch_};
    if (make_job_dir(job_dir_) && !job_dir.empty()) command.push_back(job_dir_);
    claim_ = claim_job_dir(job_dir_);
    process_.emplace(ProcessSpec{.command = command,
                                 .environment = {{"PATH", "/usr/bin:/bin"}},
                                 .input = socket_.childs.get(),
                                 .output = "/dev/null",
                                 .errors = "/dev/null"});
  } catch (...) {
    fs::remove_all(scratch_);
    throw;
  }
  socket_.childs = {};
}

const fs::path& Guardian::scratch() const {
  ::mkdir(scratch_.c_str(), S_IRWXU);
  return scratch_;
}

Guardian::~Guardian() {
  ::shutdown(registry(), SHUT_WR);
  // The job folder's server may hang.
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  while (!process_->wait_for({}) && std::chrono::steady_clock::now() < end)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  process_->let_go();
}

}  // namespace landfall::launch
