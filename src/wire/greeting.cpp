#include "wire/greeting.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "wire/checksum.hpp"

namespace landfall::wire {
namespace {

constexpr std::array<char, 8> magic{'L', 'A', 'N', 'D', 'F', 'A', 'L', 'L'};

std::uint32_t checksum_of(const Challenge& challenge) {
  return checksum(bytes_of(challenge).first(offsetof(Challenge, checksum)));
}

bool is_for_observers(Purpose purpose) {
  return purpose == Purpose::status || purpose == Purpose::roster;
}

bool is_observers(const Greeting& greeting) {
  return is_for_observers(greeting.purpose) && greeting.is_answer == 0;
}

/// Keyed BLAKE2b of the greeting, with the nonce and the job's id standing where the signature
/// goes.
auto signature_of(Greeting greeting, const Secret& secret, const Nonce& nonce) {
  greeting.signature = {};
  std::memcpy(greeting.signature.data(), nonce.data(), nonce.size());
  if (!is_for_observers(greeting.purpose)) {
    std::memcpy(&greeting.signature[nonce.size()], secret.job.data(), secret.job.size());
  }
  decltype(greeting.signature) signature{};
  crypto_generichash(signature.data(), signature.size(),
                     reinterpret_cast<const unsigned char*>(&greeting), sizeof greeting,
                     secret.key.data(), secret.key.size());
  return signature;
}

}  // namespace

Nonce random_nonce() {
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

Challenge make_challenge(const Nonce& nonce) {
  Challenge challenge{.magic = magic, .nonce = nonce, .version = version};
  challenge.checksum = checksum_of(challenge);
  return challenge;
}

std::string fault_in(const Challenge& challenge) {
  if (challenge.magic != magic || challenge.checksum != checksum_of(challenge)) {
    return "what listens there is not Landfall";
  }
  if (challenge.version == version) return {};
  return fmt::format("it speaks wire version {}, and this process version {}", challenge.version,
                     version);
}

void sign(Greeting& greeting, const Secret& secret, const Nonce& their_nonce) {
  greeting.stage = secret.stage;
  if (is_observers(greeting)) greeting.target_life = secret.names.front();
  greeting.signature = signature_of(greeting, secret, their_nonce);
}

bool is_signed(const Greeting& greeting, const Secret& secret, const Nonce& my_nonce) {
  const std::uint64_t name = is_observers(greeting) ? greeting.target_life : 0;
  if (name != 0 && name != secret.names.front() && name != secret.names.back()) return false;
  const auto expected = signature_of(greeting, secret, my_nonce);
  return crypto_verify_32(expected.data(), greeting.signature.data()) == 0;
}

}  // namespace landfall::wire
