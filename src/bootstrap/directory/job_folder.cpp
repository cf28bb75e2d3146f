#include <filesystem>
#include <functional>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/directory/full_folder.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

/// The default stage uses the job folder itself. Any text can name another, so that has a hash.
std::string folder_of_stage(const std::string& job_dir, const std::string& stage) {
  return stage.empty() ? job_dir : fmt::format("{}/stage-{:016x}", job_dir, hash_of_stage(stage));
}

bool is_there(const std::filesystem::path& folder, const char* name) {
  std::error_code is_not;
  return exists(folder / name, is_not);
}

/// Holds `secret`, a random `token`, `size`, any `id`, and for observers the name of each rank's
/// latest stage in `stage-of-N`. A stage's folder holds each rank's endpoints in `rank-N` and, once
/// all have come, `started`. The job's log is in the top folder too.
class JobFolder final : public Directory {
 public:
  JobFolder(const Options& options, Role role)
      : Directory(options),
        stage_name_(options.stage.value_or("")),
        follows_stages_(role == Role::observer && stage_name_.empty()),
        is_root_(options.rank == 0),
        is_restarted_(options.restarted),
        patience_(options.join_timeout),
        folder_(options.job_dir),
        stage_(folder_of_stage(options.job_dir, stage_name_)),
        secret_file_(options.secret_file) {
    if (role == Role::member) patiently([&] { create(options); });
    if (role == Role::observer && !folder_.has("size")) {
      refuse("no job has used the folder {}", folder_.path());
    }
    if (role == Role::observer && folder_.has("secret")) secret_file_ = folder_.path() + "/secret";
    size_ = parse_number<Rank>(trim(read("size"))).value_or(0);
    if (size_ == 0 || size_ > max_ranks) refuse("{}/size holds no job size", folder_.path());
    if (role == Role::member && size_ != options.size) {
      give_up(
          "the job folder {} belongs to a job of {} ranks, not {}: it is stale, or the ranks "
          "disagree on LANDFALL_SIZE. Give each job a new folder",
          folder_.path(), size_, options.size);
    }
    if (role == Role::member && !options.job_id.empty()) claim_for(options.job_id);
    // An observer's calls are signed without it.
    if (role == Role::member || folder_.has("token")) token_ = read("token");
  }

  void publish(Rank rank, const Endpoints& endpoints) override {
    patiently([&] {
      // These are of no use once the rank's host has crashed.
      stage_.write(endpoints_file(rank), format_endpoints(endpoints), Flush::no);
      if (!stage_name_.empty() || folder_.has(stage_file(rank)))
        folder_.write(stage_file(rank), stage_name_, Flush::no);
    });
  }

  Listing look_up(Rank rank) override {
    const auto text = (follows_stages_ ? latest_stage_of(rank) : stage_).read(endpoints_file(rank));
    if (text) return parse_endpoints(*text);
    const std::string stage = stage_name_.empty() ? "" : "stage " + quote(stage_name_) + " of ";
    return {.problem = "it has not appeared in " + stage + folder_.path()};
  }

  [[nodiscard]] Rank size() const override { return size_; }

  /// Every roster comes from the root, so its mark stands for all ranks.
  void mark_founded() override {
    if (is_root_) patiently([&] { stage_.write_once("started", ""); });
  }

  [[nodiscard]] bool is_founded() const override { return stage_.has("started"); }

 private:
  [[nodiscard]] wire::Secret key() const override {
    if (!secret_file_.empty()) return read_secret_file(secret_file_);
    const std::string text = read("secret");
    // Whoever may write to the folder could give this name to a file whose text they can guess.
    if (!is_secret_text(trim(text))) {
      refuse("{}/secret was not made by a rank: name a new job folder", folder_.path());
    }
    return secret_from_text(text);
  }

  /// Not the id, which a job need not have, and a replacement need not know.
  [[nodiscard]] std::string identity() const override { return token_; }

  static std::string endpoints_file(Rank rank) { return fmt::format("rank-{}", rank); }
  static std::string stage_file(Rank rank) { return fmt::format("stage-of-{}", rank); }

  [[nodiscard]] PrivateFolder latest_stage_of(Rank rank) const {
    return PrivateFolder(
        folder_of_stage(folder_.path(), folder_.read(stage_file(rank)).value_or("")));
  }

  [[nodiscard]] std::string read(const std::string& name) const {
    auto text = folder_.read(name);
    if (!text) refuse("the job folder {} has lost its file {}", folder_.path(), quote(name));
    return std::move(*text);
  }

  /// A new job that cannot write says so at once. But a replacement that did would only use up the
  /// job's restarts, and a later stage would end a job that has run for long.
  void patiently(const std::function<void()>& write) const {
    for (const auto end = Clock::now() + patience_;; std::this_thread::sleep_for(250ms)) {
      try {
        return write();
      } catch (const FullFolder&) {
        const bool is_under_way =
            is_there(stage_.path(), "started") ? is_restarted_ : has_had_a_stage(folder_.path());
        if (Clock::now() >= end || !is_under_way) throw;
      }
    }
  }

  void create(const Options& options) {
    folder_.claim();
    stage_.claim();
    // A restart finds nothing here if no rank got this far, or if a cleaner has been. In the second
    // case the job's keeper is about to put the files back. A program may set the option in its
    // first life too, so only the word of whatever started this process is worth the wait.
    const bool is_restart = launchers_variable("LANDFALL_RESTARTED") == "1";
    const Clock::time_point end =
        Clock::now() + std::min<Clock::duration>(options.join_timeout, 3s);
    while (is_restart && !folder_.has("size") && Clock::now() < end)
      std::this_thread::sleep_for(50ms);
    // `size` is made last. So a file that is missing after that is lost, and reading it says so.
    if (folder_.has("size") || stage_.has("started")) return;
    if (secret_file_.empty()) folder_.write_once("secret", make_secret_text() + '\n');
    folder_.write_once("token", make_secret_text() + '\n');
    folder_.write_once("size", fmt::format("{}\n", options.size));
  }

  /// Stops a job that is submitted twice from replacing the ranks of the first.
  void claim_for(const std::string& job_id) const {
    folder_.write_once("id", job_id);
    if (const std::string owner = read("id"); owner != job_id) {
      give_up("the job folder {} belongs to job {}, not {}: give each job a new one",
              folder_.path(), quote(owner), quote(job_id));
    }
  }

  std::string stage_name_;
  bool follows_stages_;
  bool is_root_;
  bool is_restarted_;
  Clock::duration patience_;
  PrivateFolder folder_;
  PrivateFolder stage_;
  std::string secret_file_;
  std::string token_;
  Rank size_ = 0;
};

}  // namespace

bool has_had_a_stage(const std::string& job_dir) { return is_there(job_dir, "log-0"); }

std::unique_ptr<Directory> open_job_folder(const Options& options, Role role) {
  return std::make_unique<JobFolder>(options, role);
}

}  // namespace landfall::bootstrap
