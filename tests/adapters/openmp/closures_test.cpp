// A callback's captures and arguments last until its tasks have ended.

#include <cstring>

#include "fixture.hpp"
#include "landfall/c_handles.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/store.hpp"

namespace landfall::test {
namespace {

constexpr std::array<Tag, 8> tags{1, 2, 3, 4, 5, 6, 7, 8};
constexpr Tag sum_of_tags = 36;
std::atomic<Tag> sum;
std::atomic<std::size_t> added;
Finish end_the_run;

/// `read` runs late, in a task whose parent and grandparent have returned.
void add_later(const std::function<Tag()>& read) {
  const std::function<Tag()>* const copy = new std::function(read);
#pragma omp task firstprivate(copy)
#pragma omp task firstprivate(copy)
  {
    std::this_thread::sleep_for(2ms);
    sum += (*copy)();
    delete copy;
    if (++added == tags.size()) end_the_run({});
  }
}

Tag content_of(std::span<const std::byte> bytes) {
  Tag content = 0;
  std::memcpy(&content, bytes.data(), sizeof content);
  return content;
}

class OpenMpTasks : public OpenMpTeam {
 protected:
  static void expect_the_sum(const Work& post) {
    sum = 0;
    added = 0;
    run([&](const Finish& finish) {
      end_the_run = finish;
      post();
    });
    end_the_run = {};
    EXPECT_EQ(sum, sum_of_tags);
    block_on_success([](Callback done) { node->drain(std::move(done)); });
  }

  void send_the_tags() {
    for (const Tag& tag : tags) channel.send(peer, tag, std::span(&tag, 1), {});
  }
  void expect_the_sum_of_receives(const auto& callback_for) {
    expect_the_sum([&] {
      for (const Tag tag : tags) channel.receive(peer, tag, inbox[tag], callback_for(tag));
      send_the_tags();
    });
  }
  /// The subscription has room for one message, which a task thus holds up.
  void expect_the_sum_of_messages(const MessageHandler& handler) {
    OperationId standing{};
    expect_the_sum([&] {
      standing = channel.subscribe_range({1, 8}, {.messages = 1}, handler);
      send_the_tags();
    });
    channel.cancel(standing);
  }
};

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpTasks, testing::Values(1, 2, 4));

TEST_P(OpenMpTasks, ShareTheCapturesOfACallback) {
  expect_the_sum_of_receives([](Tag tag) {
    return
        [own = std::make_unique<Tag>(tag)](const Completion&) { add_later([&] { return *own; }); };
  });
}

TEST_P(OpenMpTasks, ShareTheCapturesOfALargeCallbackInALoop) {
  constexpr Tag count = 100;
  sum = 0;
  run_and_drain([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      channel.receive(peer, tag, inbox[tag], [weights = block_for(tag)](const Completion&) {
#pragma omp taskloop nogroup default(shared)
        for (int row = 0; row < 32; ++row) sum += weights[row];
      });
      send_block(tag);
    }
  });
  EXPECT_EQ(sum, 32 * count * (32 * count - 1) / 2);
}

TEST_P(OpenMpTasks, ShareACompletionThatIsTakenByReference) {
  expect_the_sum_of_receives(
      [](Tag) { return [](const Completion& done) { add_later([&] { return done.tag; }); }; });
}

TEST_P(OpenMpTasks, ShareACompletionThatIsTakenByValue) {
  expect_the_sum_of_receives(
      [](Tag) { return [](Completion done) { add_later([&] { return done.tag; }); }; });
}

TEST_P(OpenMpTasks, ShareTheCapturesOfACallbackThatAnotherCallsAndDestroys) {
  expect_the_sum_of_receives([](Tag tag) {
    return [tag](const Completion& done) {
      Callback inner = [own = std::make_unique<Tag>(tag)](const Completion&) {
        add_later([&] { return *own; });
      };
      inner(done);
    };
  });
}

TEST_P(OpenMpTasks, ShareAMessageThatIsTakenByReference) {
  expect_the_sum_of_messages(
      [](const Message& message) { add_later([&] { return content_of(message.bytes()); }); });
}

TEST_P(OpenMpTasks, ShareAMessageThatIsTakenByValue) {
  expect_the_sum_of_messages(
      [](Message message) { add_later([&] { return content_of(message.bytes()); }); });
}

TEST_P(OpenMpTasks, AcceptTheOfferOfTheirHandler) {
  OperationId standing{};
  expect_the_sum([&] {
    standing = channel.on_offer({1, 8}, [&](Offer offer) {
      add_later([&] {
        offer.accept(inbox[offer.tag()], {});
        return offer.tag();
      });
    });
    send_the_tags();
  });
  channel.cancel(standing);
  for (const Tag tag : tags) EXPECT_EQ(inbox[tag][0], tag);
}

TEST_P(OpenMpTasks, ShareThePinnedBlockOfAGet) {
  const Store store(channel);
  expect_the_sum([&] {
    for (const Tag& tag : tags) {
      store.publish(tag, std::span(&tag, 1), {});
      // NOLINTNEXTLINE(performance-unnecessary-value-param): it is what is tested
      store.get(peer, tag, [](const Completion&, Pinned block) {
        add_later([&] { return block.as<Tag>().front(); });
      });
    }
  });
  barrier();
}

TEST_P(OpenMpTasks, ShareTheCompletionOfACallbackInC) {
  const landfall_callback callback = [](void* /*context*/, const landfall_completion* done) {
    add_later([done] { return done->tag; });
  };
  expect_the_sum([&] {
    for (const Tag tag : tags) {
      EXPECT_EQ(landfall_receive(c_channel(channel), landfall_only(peer), tag, inbox[tag].data(),
                                 sizeof(Block), callback, nullptr, nullptr),
                landfall_ok);
    }
    send_the_tags();
  });
}

TEST_F(OpenMp, ACallbackAndItsTasksEndBeforeTheNextOrderedOne) {
  OrderedQueue ordered(*queue);
  const auto capture = std::make_shared<int>();
  const auto start = [&](const Finish& finish) {
    Batch batch(Job::from([&, capture] {
      make_a_task([&] {
        std::this_thread::sleep_for(20ms);
        ++intact;
      });
    }));
    batch.push(Job::from([&, finish] {
      EXPECT_EQ(capture.use_count(), 1);
      EXPECT_EQ(intact, 1);
      finish({});
    }));
    ordered.push(std::move(batch));
  };
  queue->run(start, 3);
}

TEST_F(OpenMp, ACallbackThatThrowsToItsCallerStillWaitsForItsTasks) {
  Function<void()> inner = [&] {
    make_a_task([&] { ++intact; });
    throw std::runtime_error("inner");
  };
  const auto start = [&](const Finish& finish) {
    EXPECT_THROW(inner(), std::runtime_error);
    EXPECT_EQ(intact, 1);
    finish({});
  };
  queue->run(start, 2);
}

}  // namespace
}  // namespace landfall::test
