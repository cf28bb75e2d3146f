#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "bootstrap/directory.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "os/descriptor.hpp"

namespace landfall::bootstrap {
namespace {

bool write_all(int file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(file, text.data(), text.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) text.remove_prefix(written);
  }
  return true;
}

/// Holds `secret`, `size`, any `id`, each rank's endpoints in `rank-N` and, once all have joined,
/// `started`.
class JobFolder final : public Directory {
 public:
  JobFolder(const Options& options, Role role)
      : folder_(options.job_dir), secret_file_(options.secret_file) {
    if (role == Role::member) create(options.size);
    if (!has("size")) refuse("no job has used the folder {}", folder_);
    size_ = parse_number<Rank>(trim(read("size"))).value_or(0);
    if (size_ == 0 || size_ > max_ranks) refuse("{} holds no job size", path_of("size"));
    if (role == Role::member && size_ != options.size) {
      give_up(
          "the job folder {} belongs to a job of {} ranks, not {}: it is stale, or the ranks "
          "disagree on LANDFALL_SIZE. Give each job a new folder",
          folder_, size_, options.size);
    }
    if (role == Role::member && !options.job_id.empty()) claim_for(options.job_id);
  }

  void publish(Rank rank, const Endpoints& endpoints) override {
    const std::string draft = write_draft(format_endpoints(endpoints));
    if (std::rename(draft.c_str(), path_of(endpoints_file(rank)).c_str()) != 0) give_up_on(draft);
  }

  Listing look_up(Rank rank) override {
    if (!has(endpoints_file(rank))) return {.problem = "it has not appeared in " + folder_};
    return parse_endpoints(read(endpoints_file(rank)));
  }

  [[nodiscard]] wire::Secret secret() const override {
    return read_secret_file(secret_file_.empty() ? path_of("secret") : secret_file_);
  }

  [[nodiscard]] Rank size() const override { return size_; }

  void mark_started() override { write_once("started", ""); }

  [[nodiscard]] std::optional<std::string> error_if_started() const override {
    if (!has("started")) return std::nullopt;
    return fmt::format("the job folder {} is stale (give each job a new one)", folder_);
  }

 private:
  static std::string endpoints_file(Rank rank) { return fmt::format("rank-{}", rank); }
  [[nodiscard]] std::string path_of(const std::string& name) const { return folder_ + '/' + name; }
  [[nodiscard]] std::string read(const std::string& name) const {
    return read_file(path_of(name), "job file");
  }

  /// Opens the folder anew, which makes an NFS client forget that the file was absent.
  [[nodiscard]] bool has(const std::string& name) const {
    const os::Descriptor folder(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!folder) refuse("cannot open the job folder {}: {}", folder_, errno_text());
    return ::faccessat(folder.get(), name.c_str(), F_OK, 0) == 0;
  }

  void create(Rank size) const {
    std::error_code error;
    std::filesystem::create_directories(folder_, error);
    if (error) refuse("cannot create the job folder {}: {}", folder_, error.message());
    if (secret_file_.empty()) write_once("secret", make_secret_text() + '\n');
    write_once("size", fmt::format("{}\n", size));
  }

  /// Stops a job that is submitted twice from replacing the ranks of the first.
  void claim_for(const std::string& job_id) const {
    write_once("id", job_id);
    if (const std::string owner = read("id"); owner != job_id) {
      give_up("the job folder {} belongs to job {}, not {}: give each job a new one", folder_,
              quote(owner), quote(job_id));
    }
  }

  /// Of many ranks that try at once, one wins, and no reader sees half a file.
  void write_once(const std::string& name, const std::string& contents) const {
    if (has(name)) return;
    const std::string draft = write_draft(contents);
    if (::link(draft.c_str(), path_of(name).c_str()) != 0 && errno != EEXIST) give_up_on(draft);
    ::unlink(draft.c_str());
  }

  /// A file that only this user can read.
  [[nodiscard]] std::string write_draft(const std::string& contents) const {
    std::string path = path_of(".draft-XXXXXX");
    const int file = ::mkostemp(path.data(), O_CLOEXEC);
    if (file < 0) fail_to_write();
    if (!write_all(file, contents)) {
      const os::Descriptor closed_after_the_report(file);
      give_up_on(path);
    }
    // A network file system may report a full disk or quota only here.
    if (::close(file) != 0) give_up_on(path);
    return path;
  }

  /// Removes the draft, and reports the error that is in errno.
  [[noreturn]] void give_up_on(const std::string& draft) const {
    const int error = errno;
    ::unlink(draft.c_str());
    errno = error;
    fail_to_write();
  }

  [[noreturn]] void fail_to_write() const {
    give_up("cannot write to the job folder {}: {}", folder_, errno_text());
  }

  std::string folder_;
  std::string secret_file_;
  Rank size_ = 0;
};

}  // namespace

std::unique_ptr<Directory> open_job_folder(const Options& options, Role role) {
  return std::make_unique<JobFolder>(options, role);
}

}  // namespace landfall::bootstrap
