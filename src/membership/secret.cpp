#include "membership/secret.hpp"

#include <sys/stat.h>

#include "membership/failure.hpp"
#include "membership/text.hpp"

namespace landfall::membership {

std::string make_secret_text() {
  return fmt::format("{:02x}", fmt::join(random_value<wire::Secret>(), ""));
}

wire::Secret secret_from_text(std::string_view text) {
  text = trim(text);
  wire::Secret secret{};
  crypto_generichash(secret.data(), secret.size(),
                     reinterpret_cast<const unsigned char*>(text.data()), text.size(), nullptr, 0);
  return secret;
}

wire::Secret read_secret_file(const std::string& path) {
  constexpr std::size_t shortest_bytes = 16;
  const std::string text = read_file(path, "secret file");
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
  return secret_from_text(text);
}

}  // namespace landfall::membership
