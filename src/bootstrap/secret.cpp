#include "bootstrap/secret.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <mutex>

#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

void hash_into(std::span<std::uint8_t> hash, std::string_view text) {
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
}

using Key = decltype(wire::Secret::key);

/// Argon2id, with the least cost that is usually advised for passwords, since every rank of a host
/// pays it at once. The salt is fixed, since observers know nothing of a job but its secret.
Key stretch(const Key& hash) {
  constexpr unsigned passes = 2;
  constexpr std::size_t memory_bytes = 19 << 20;
  constexpr std::string_view salt = "landfall secret1";
  static_assert(salt.size() == crypto_pwhash_SALTBYTES);
  Key key{};
  if (sodium_init() < 0 ||
      crypto_pwhash(key.data(), key.size(), reinterpret_cast<const char*>(hash.data()), hash.size(),
                    reinterpret_cast<const unsigned char*>(salt.data()), passes, memory_bytes,
                    crypto_pwhash_ALG_ARGON2ID13) != 0) {
    give_up("cannot make a key from the job's secret: {}", errno_text());
  }
  return key;
}

/// One process reads its secret file several times.
Key stretch_once(const Key& hash) {
  static std::mutex mutex;
  static std::pair<Key, Key> last;
  const std::scoped_lock lock(mutex);
  if (last.first != hash) last = {hash, stretch(hash)};
  return last.second;
}

}  // namespace

std::string make_secret_text() {
  return fmt::format("{:02x}", fmt::join(random_value<decltype(wire::Secret::key)>(), ""));
}

bool is_secret_text(std::string_view text) {
  return text.size() == 2 * sizeof(wire::Secret::key) &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

wire::Secret secret_from_text(std::string_view text) {
  wire::Secret secret;
  hash_into(secret.key, trim(text));
  // A person may have chosen any other text, and a recorded handshake can confirm a guess at it.
  if (!is_secret_text(trim(text))) secret.key = stretch_once(secret.key);
  return secret;
}

wire::Secret with_name(wire::Secret secret, std::string_view job_id, std::string_view stage) {
  if (!job_id.empty()) hash_into(secret.job, job_id);
  // `landfall run --hosts` adds a dot and an ending to the user's id, and Slurm's has its step.
  secret.names = {hash_of_stage(job_id), hash_of_stage(job_id.substr(0, job_id.rfind('.')))};
  secret.stage = hash_of_stage(stage);
  return secret;
}

std::uint64_t hash_of_stage(std::string_view stage) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  if (!stage.empty()) hash_into(hash, stage);
  return wire::load<std::uint64_t>(wire::bytes_of(hash));
}

std::string read_secret_text(const std::string& path) {
  constexpr std::size_t shortest_bytes = 16;
  std::string text = read_file(path, "secret file");
  struct stat status {};
  if (::stat(path.c_str(), &status) == 0 && (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    refuse("the secret file {0} is open to every user: run chmod 600 {0}", path);
  }
  if (trim(text).size() < shortest_bytes) {
    refuse(
        "the secret file {0} holds fewer than {1} bytes: fill it with "
        "head -c 32 /dev/urandom | base64 > {0}",
        path, shortest_bytes);
  }
  return text;
}

wire::Secret read_secret_file(const std::string& path) {
  return secret_from_text(read_secret_text(path));
}

}  // namespace landfall::bootstrap
