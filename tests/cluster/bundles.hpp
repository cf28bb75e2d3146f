// Two nodes, between which a run of small messages goes as one bundle.
#pragma once

#include <future>

#include "node/core.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test::bundles {

inline constexpr std::size_t message_bytes = 4 * kib;
inline constexpr Tag run_length = 40;
inline constexpr Tag special = 17;
inline constexpr Rank sender = 0;
inline constexpr Rank receiver = 1;

struct Inside : Channel {
  static detail::Core& core_of(const Channel& channel) { return *(channel.*&Inside::core_); }
};

/// Whatever `work` posts reaches the engine together.
inline void in_a_turn(const Node& node, const std::function<void(protocol::Engine&)>& work) {
  std::packaged_task<void(protocol::Engine&)> task(work);
  const auto done = task.get_future();
  Inside::core_of(node).command(std::move(task));
  done.wait();
}

inline std::shared_ptr<void> map_a_page() {
  return {mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
          [](void* page) { munmap(page, page_bytes); }};
}

class Bundles : public testing::Test {
 protected:
  /// No load is needed then, which a crowded machine could not make.
  Bundles() {
    for (const Rank rank : {sender, receiver}) {
      in_a_turn(nodes_[rank], [](protocol::Engine& engine) {
        engine.set_bundle_rules(protocol::BundleRules::whenever_possible());
      });
    }
    std::ranges::copy(pattern(message_bytes, special), bytes_.begin());
    const Transfer first = receive_on(run_length);
    EXPECT_THAT(send_on(run_length).wait(), Succeeded());
  }

  Transfer send_on(Tag tag) {
    return send(nodes_[sender], receiver, tag, pattern(message_bytes, tag),
                {.header = static_cast<std::uint32_t>(tag)});
  }
  Transfer send_page() {
    return {{}, [this](Bytes&, Callback callback) {
              return nodes_[sender].send(receiver, special, bytes_, std::move(callback));
            }};
  }
  Transfer receive_on(Tag tag) { return receive(nodes_[receiver], sender, tag, message_bytes); }

  void receive_the_others(Tag end = run_length) {
    for (Tag tag = 0; tag < end; ++tag) {
      if (tag != special) receives_.emplace(tag, receive_on(tag));
    }
  }
  /// Returns the special one, which `send_special` posts if it is given.
  Transfer send_run(const std::function<Transfer()>& send_special = {}) {
    in_a_turn(nodes_[sender], [&](protocol::Engine&) {
      for (Tag tag = 0; tag < run_length; ++tag)
        sends_.emplace(tag, tag == special && send_special ? send_special() : send_on(tag));
    });
    return sends_.at(special);
  }
  void expect_the_others_to_arrive() {
    for (const auto& [tag, received] : receives_) {
      EXPECT_TRUE(received.holds(message_bytes, tag));
      EXPECT_EQ(received.wait().header, tag);
      EXPECT_THAT(sends_.at(tag).wait(), Succeeded());
    }
    in_a_turn(nodes_[sender], [](protocol::Engine& engine) {
      EXPECT_TRUE(engine.outbox().bundler().has_bundled());
    });
  }

  const std::shared_ptr<void> page_ = map_a_page();
  const std::span<std::byte> bytes_{static_cast<std::byte*>(page_.get()), message_bytes};
  Nodes nodes_{2};
  std::map<Tag, Transfer> sends_;
  std::map<Tag, Transfer> receives_;
};

}  // namespace landfall::test::bundles
