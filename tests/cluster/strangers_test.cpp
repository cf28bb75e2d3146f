// Only members of the job get in. Every stranger here calls on a listener of the test's own job.

#include <poll.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "bootstrap/secret.hpp"
#include "os/socket.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"
#include "wire/handshake.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;
using testing::Not;

/// A connection to a rank from somebody who does not know the job's secret.
class Stranger {
 public:
  explicit Stranger(std::uint32_t port)
      : socket_(os::start_connecting({{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1},
                                      static_cast<std::uint16_t>(port)})) {
    EXPECT_TRUE(ready_for(POLLOUT));
  }

  void say(std::span<const std::byte> bytes) const {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  /// Answers the challenge as rank 1 of another job would.
  wire::Greeting greeting_of_another_job(wire::Purpose purpose) {
    say(std::array{wire::knock_for(purpose)});
    wire::Challenge challenge;
    EXPECT_TRUE(ready_for(POLLIN));
    heard_bytes_ += recv(socket_.get(), &challenge, sizeof challenge, 0);
    EXPECT_EQ(wire::fault_in(challenge), "");
    wire::Greeting greeting{
        .sender = {.life = 1, .generation = 9, .rank = 1}, .job_size = 2, .purpose = purpose};
    wire::sign(greeting, wire::Secret{}, challenge.nonce);
    return greeting;
  }

  void reset() {
    const ::linger at_once{1, 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    socket_ = {};
  }

  testing::AssertionResult is_dismissed_with_only_a_challenge() {
    for (std::array<char, 4 * kib> text; ready_for(POLLIN);) {
      const ssize_t size = recv(socket_.get(), text.data(), text.size(), 0);
      if (size > 0) {
        heard_bytes_ += size;
        continue;
      }
      if (heard_bytes_ <= sizeof(wire::Challenge)) return testing::AssertionSuccess();
      return testing::AssertionFailure() << "it was told " << heard_bytes_ << " bytes";
    }
    return testing::AssertionFailure() << "it is still connected";
  }

 private:
  [[nodiscard]] bool ready_for(short event) const {
    pollfd interest{socket_.get(), event, 0};
    return poll(&interest, 1, 20'000) == 1;
  }

  os::Descriptor socket_;
  std::size_t heard_bytes_ = 0;
};

void pester(std::uint32_t port) {
  std::deque<Stranger> strangers;
  for (int i = 0; i < 50; ++i) Stranger(port).reset();
  strangers.emplace_back(port);
  strangers.emplace_back(port).say(pattern(100 * kib));
  strangers.emplace_back(port).say(Bytes(100 * kib, std::byte{0xff}));
  strangers.emplace_back(port).say(std::as_bytes(std::span("GET / HTTP/1.1\r\n\r\n")));

  using enum wire::Purpose;
  for (const auto purpose : {control, bulk, join, fence, health, status}) {
    Stranger& whole = strangers.emplace_back(port);
    whole.say(wire::bytes_of(whole.greeting_of_another_job(purpose)));
  }
  Stranger& half = strangers.emplace_back(port);
  half.say(wire::bytes_of(half.greeting_of_another_job(control)).first(64));
  Stranger& huge = strangers.emplace_back(port);
  auto greeting = huge.greeting_of_another_job(join);
  greeting.report_bytes = 0xffff'ffff;
  huge.say(wire::bytes_of(greeting));

  for (std::size_t i = 0; i < strangers.size(); ++i) {
    EXPECT_TRUE(strangers[i].is_dismissed_with_only_a_challenge()) << "stranger " << i;
  }
}

/// Rank 0 publishes its port as the value of the mark "port".
class Strangers : public testing::Test {
 protected:
  Node join(const Options& options, ReadyQueue& queue) {
    if (options.rank == 0) {
      install({.listening = [this](std::uint16_t port) { job_.mark("port", port); }});
    }
    return Node::join(options, queue);
  }

  std::uint32_t port() {
    job_.await("port");
    return job_.count("port");
  }

  Scenario job_{{.ranks = 2}};
};

TEST_F(Strangers, DuringStartUpAreDismissedAndTheJobStarts) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 1) job_.await("pestered");
    const Node node = join(options, queue);
    EXPECT_EQ(node.generation(), 0U);
    trade(node, 1 - node.rank(), records_and_tiles);
  });
  pester(port());
  const Stranger still_there(port());
  job_.mark("pestered");
  job_.finish();
}

TEST_F(Strangers, DuringTrafficAreDismissedAndDisturbNothing) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = join(options, queue);
    trade_until_enough(job_, node, 1 - node.rank(), {100, 100 * kib});
    EXPECT_EQ(inspect(node).peers.at(1 - node.rank()).generation, 0U);
  });
  await_more_rounds(job_);
  pester(port());
  job_.mark("enough");
}

TEST_F(Strangers, InASilentCrowdTakeLittleMemoryAndKeepNoMemberOut) {
  job_.start_unjoined([&](Options options, ReadyQueue& queue) {
    limit_descriptors(options, 128);
    const Node node = join(options, queue);
    catch_up(node, 1 - node.rank());
    const std::size_t before = resident_bytes();
    job_.mark("ready");
    job_.await("crowded");
    EXPECT_TRUE(sanitized || resident_bytes() < before + 4 * mib);
    trade(node, 1 - node.rank(), records_and_tiles);  // Tiles need new connections, both ways.
  });
  job_.await("ready", 2);
  std::deque<Stranger> crowd;
  for (int i = 0; i < 600; ++i) crowd.emplace_back(port());
  job_.mark("crowded");
  job_.finish();
}

std::string contents_of(const std::filesystem::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

TEST(TheSecret, IsInNoCommandLineLogSharedFileOrPacket) {
  namespace fs = std::filesystem;
  const Inbox<std::string> exposed;
  Scenario job({.ranks = 2});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    umask(0);
    options.log_level = LogLevel::debug;
    options.log_sink = [exposed](LogLevel, std::string_view line) { exposed(std::string(line)); };
    install({.sent = [exposed](std::span<const std::byte> bytes) {
      exposed({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    }});
    const Node node = Node::join(options, queue);
    trade(node, 1 - node.rank(), {100, 100 * kib});
    job.meet("traded", 2);

    exposed(contents_of("/proc/self/cmdline"));
    exposed(contents_of("/proc/self/environ"));
    for (const auto& file : fs::recursive_directory_iterator(options.job_dir)) {
      const auto others =
          file.status().permissions() & (fs::perms::group_all | fs::perms::others_all);
      if (others != fs::perms::none) exposed(contents_of(file));
    }
    const fs::path secret_file = fs::path(options.job_dir) / "secret";
    const std::string text = contents_of(secret_file).substr(0, 16);
    const auto key = bootstrap::read_secret_file(secret_file).key;
    ASSERT_GT(exposed.size(), 4U);
    while (exposed.size() > 0) {
      EXPECT_THAT(exposed.next(),
                  AllOf(Not(HasSubstr(text)), Not(HasSubstr(std::string(key.begin(), key.end())))));
    }
    job.meet("checked", 2);
  });
}

}  // namespace
}  // namespace landfall::test
