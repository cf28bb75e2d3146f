#include "launch/process/guardian.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>
#include <regex>
#include <thread>

#include "os/own_files.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

/// Every file that Landfall makes in a job folder, by its path from there.
std::string own_files(Guardian::Job job) {
  return fmt::format(
      R"(^\./(stage-[0-9a-f]{{16}}/)?(secret|token|size|id|started|keeper|network|{})"
      R"(\.draft-[0-9A-Za-z]{{6}}|)"
      R"((rank|stage-of|log|new-log|volume|abort|spare-for|dead)-[0-9]+(-in-[0-9a-f]{{16}})?)$)",
      job == Guardian::Job::local ? "" : "agents|hosts|ports|agent-hosts|launcher|remote-launch|");
}

// Reads "+ GROUP" and "- GROUP" until the launcher is gone. A group that names a session stands for
// all in that session, if /proc is that of this namespace. The second rm is for a file that a
// dying rank made during the first. It waits inside the job folder, since that path may lead to
// another job's by then. Only the default one may have been made again, after a cleaner. Of the
// numbered names a job uses only some, so such a file must also begin as an entry of the log or an
// address does, or be empty, as after a crash.
// A tree with any file in it stays whole, as a repository needs its empty folders.
constexpr const char* clean_up = R"sh(
trap '' HUP INT QUIT TERM USR1 USR2 ALRM XCPU VTALRM PROF IO PWR $(seq 34 64)
[ /proc/self -ef /proc/$$ ] && list='cat /proc/[0-9]*/stat' || list=:
owner=$(stat -c %u "$1" || id -u)
[ -z "$2" ] || cd "$2" || set -- "$1"
groups=$(awk -v list="$list" '$1 == "+" { live[$2] } $1 == "-" { delete live[$2] }
  END { for (group in live) { print "-" group; is_any = 1 }
        while (is_any && (list | getline) > 0) if (sub(/.*\) /, "") && $4 in live) print "-" $3 }')
while read -r _; do :; done
[ -z "$groups" ] || kill -s KILL -- $groups
is_own() { [ ! -L "$1" ] && [ "$(stat -c %u "$1")" = "$owner" ]; }
[ "$2" != "$1/job" ] || { is_own "$1" && cd "$2"; } || set -- "$1"
remove() {
  [ -z "$2" ] || {
    numbered='/(rank|log|volume|abort)-[0-9]+$'
    { find . -maxdepth 2 \( -type l -name network -o -type f -size 0 ! -name network \)
      find . -maxdepth 2 -type f ! -name network | grep -vE "$numbered"
      find . -maxdepth 2 -type f | grep -E "$3" | grep -E "$numbered" | xargs -r head -v -c 80 |
        grep -a -B 1 -E '^(LFLG|([0-9]+(\.[0-9]+){3}|\[[^]]*\]):[0-9]+$)' |
        sed -n 's/^==> \(.*\) <==$/\1/p'
    } | grep -aE "$3" | xargs rm -f left-by-landfall
    for top in * .[!.]*; do
      [ -n "$(find "./$top" \( ! -type d -o -name 'checkpoint-*' \) -print -quit)" ] ||
        find "./$top" -type d -empty -delete
    done
  }
  [ ! "$2" -ef . ] || rmdir -- "$2"
  is_left=$?
  for scratch in "$1" "$1"-??????; do
    is_own "$scratch" || continue
    find "$scratch" -mindepth 1 -maxdepth 1 ! -name job -exec rm -rf -- {} +
    rmdir -- "$scratch" || is_left=1
  done
  return $is_left
}
remove "$@" || { sleep 1; remove "$@"; } || [ ! "$2" -ef . ] || : >left-by-landfall
)sh";

/// Whether an earlier launcher has made it, and has left only the user's files there.
bool is_left_over(const fs::path& folder) {
  if (!exists(folder / "left-by-landfall")) return false;
  const std::regex own(own_files(Guardian::Job::remote), std::regex::extended);
  for (fs::recursive_directory_iterator entry(folder), end; entry != end; ++entry) {
    if (!entry->path().filename().string().starts_with("stage-")) entry.disable_recursion_pending();
    if (!is_directory(entry->symlink_status()) &&
        std::regex_search("./" + entry->path().lexically_relative(folder).string(), own))
      return false;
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

fs::path make_folder(std::string pattern) {
  const std::string action = "make a folder in " + fs::path(pattern).parent_path().string();
  checked(::mkdtemp(pattern.data()) != nullptr ? 0 : -1, action.c_str());
  return pattern;
}

fs::path make_scratch() {
  std::error_code error;
  const fs::path parent = fs::temp_directory_path(error);
  if (error) throw std::system_error(error, "cannot use the folder that TMPDIR names");
  return make_folder(fs::absolute(parent) / os::pattern_of_own_folder());
}

}  // namespace

Guardian::Guardian(const fs::path& job_dir, Job job)
    : first_scratch_(make_scratch()),
      scratch_(first_scratch_),
      job_dir_(job_dir.empty() ? scratch_ / "job" : fs::absolute(job_dir)) {
  try {
    Command command{"/bin/sh", "-c", clean_up, "landfall-guardian", scratch_};
    if (make_job_dir(job_dir_)) command.insert(command.end(), {job_dir_, own_files(job)});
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

fs::path Guardian::scratch() const {
  const std::scoped_lock lock(mutex_);
  const bool is_taken = ::mkdir(scratch_.c_str(), S_IRWXU) != 0 && errno == EEXIST;
  if (os::open_own_folder(scratch_.c_str())) {
    if (job_dir_ == scratch_ / "job") ::mkdir(job_dir_.c_str(), S_IRWXU);
  } else if (is_taken &&
             (errno == EPERM || errno == EACCES || errno == ENOTDIR || errno == ELOOP)) {
    scratch_ = make_folder(first_scratch_.string() + "-XXXXXX");
  }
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
