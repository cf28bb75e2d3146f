#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "wire/greeting.hpp"

namespace landfall::wire {

/// A greeting or an answer, with the report that follows it.
struct Letter {
  Greeting greeting{};
  std::string report{};

  template <Packed T>
  void enclose(const std::vector<T>& items) {
    report.assign(reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T));
  }

  template <Packed T>
  [[nodiscard]] std::vector<T> enclosed() const {
    std::vector<T> items(report.size() / sizeof(T));
    report.copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(T));
    return items;
  }
};

/// The problem of a dialler that has reached an earlier or later program of its own script.
inline constexpr const char* in_another_stage = "it is in another stage (see LANDFALL_STAGE)";

using Answerer = std::function<Letter(const Greeting&)>;

/// One side of a connection that carries a letter each way, without the socket.
///
/// Write `output` and call `wrote`; read into `input` and call `read`; until `finished`. The
/// dialler's report goes last, and only if it is `accepted`, so nobody closes on unread bytes.
class Handshake {
 public:
  enum class Stage : std::uint8_t { knock, challenge, greeting, report, done, busy, failed };

  /// The dialler's side.
  Handshake(const Secret& secret, const Nonce& nonce, Letter letter);
  /// The acceptor's side. `answerer` sees only correctly signed greetings.
  Handshake(const Secret& secret, const Nonce& nonce, Answerer answerer, bool has_knocked = false);

  [[nodiscard]] std::span<const std::byte> output() const;
  void wrote(std::size_t bytes) { written_bytes_ += bytes; }
  [[nodiscard]] std::span<std::byte> input();
  void read(std::size_t bytes);

  /// For a dialler that has yet to be challenged.
  void enclose(std::string report) { mine_.report = std::move(report); }

  /// What it waits to read.
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] bool finished() const { return stage_ == Stage::done && output().empty(); }
  [[nodiscard]] const std::string& problem() const { return problem_; }
  [[nodiscard]] const Nonce& nonce() const { return nonce_; }
  [[nodiscard]] const Letter& sent() const { return mine_; }
  [[nodiscard]] Letter& received() { return received_; }

 private:
  [[nodiscard]] bool has_read_busy_signal() const;
  void handle_knock();
  void handle_challenge();
  void handle_greeting();
  void handle_report();
  void send_greeting(const Nonce& their_nonce);
  void send(std::span<const std::byte> bytes);
  void fail(std::string problem);

  Secret secret_;
  Nonce nonce_;
  Answerer answerer_;  // Empty in the dialler.
  Stage stage_;
  std::byte knock_{};
  Challenge challenge_{};
  Letter mine_;
  Letter received_;
  std::size_t read_bytes_ = 0;
  std::vector<std::byte> output_;
  std::size_t written_bytes_ = 0;
  std::string problem_;
};

}  // namespace landfall::wire
