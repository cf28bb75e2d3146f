#include "bootstrap/directory/host_mark.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <unistd.h>

#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "os/descriptor.hpp"

namespace landfall::bootstrap {
namespace {

[[noreturn]] void fail_to_write(const std::filesystem::path& folder) {
  give_up("cannot record the job's name in {}: {}. Set TMPDIR to a folder that can be written",
          folder.string(), errno_text());
}

}  // namespace

HostMark::HostMark(const wire::Secret& secret, Rank rank) {
  const std::string named = launchers_variable("TMPDIR");
  const std::filesystem::path folder = named.empty() ? "/tmp" : named;
  // By the time of `leave`, the job has started and would lose this rank.
  if (::access(folder.c_str(), W_OK | X_OK) != 0) fail_to_write(folder);

  const std::string name = fmt::format("{} {} {}", secret.job, secret.stage, rank);
  std::array<unsigned char, 16> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(name.data()),
                     name.size(), secret.key.data(), secret.key.size());
  path_ = folder / fmt::format(".landfall-used-{:02x}", fmt::join(hash, ""));
}

bool HostMark::exists() const { return ::access(path_.c_str(), F_OK) == 0; }

bool HostMark::claim() const {
  const os::Descriptor file(
      ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file && errno != EEXIST) fail_to_write(path_.parent_path());
  return static_cast<bool>(file);
}

}  // namespace landfall::bootstrap
