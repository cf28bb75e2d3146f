#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::bootstrap {

/// After a crash of its host, a file that was not flushed may be there with no bytes, or with
/// zeros.
enum class Flush : std::uint8_t { yes, no };

/// Small files that the ranks of a job share, perhaps over a network file system. No reader sees
/// half a file, and only this user can read one.
class PrivateFolder {
 public:
  explicit PrivateFolder(std::string path) : path_(std::move(path)) {}

  /// Makes the folder if need be. From then on it refuses whatever another user may have put there.
  void claim();
  /// The same, for a folder whose files are used without this class. It takes other users' right to
  /// write there away, and refuses the folder if one has used it.
  void seal();

  [[nodiscard]] const std::string& path() const { return path_; }
  /// Over NFS, a new file can stay unseen by `names`, and by `has` and `read` until they have
  /// missed it for a second. A caller that looks only once calls this first.
  void catch_up() const;
  [[nodiscard]] bool has(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> names() const;
  /// Empty if the file is not there.
  [[nodiscard]] std::optional<std::string> read(const std::string& name) const;

  void write(const std::string& name, const std::string& contents, Flush flush = Flush::yes) const;
  /// Of many ranks that try at once, one wins.
  void write_once(const std::string& name, const std::string& contents,
                  Flush flush = Flush::yes) const;

 private:
  [[nodiscard]] std::string path_of(const std::string& name) const { return path_ + '/' + name; }
  [[nodiscard]] os::Descriptor open_folder() const;
  void check_owner(const std::string& name, uid_t owner) const;
  [[nodiscard]] bool is_own(uid_t owner) const;
  [[nodiscard]] std::string write_draft(const std::string& contents, Flush flush) const;
  [[noreturn]] void give_up_on(const std::string& draft) const;
  [[noreturn]] void fail_to_write() const;

  std::string path_;
  std::optional<uid_t> owner_;  ///< Once it is claimed.
};

}  // namespace landfall::bootstrap
