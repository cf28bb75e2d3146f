#include "bench/harness/greetings.hpp"

#include "bench/harness/session.hpp"

namespace landfall::bench {

void greet_all(const replay::Messenger& job, const PostGreeting& post) {
  constexpr Rank most_ranks = 32;  // In a larger job, a full mesh would hurt the results.
  if (job.size() == 1 || job.size() > most_ranks) return;
  Countdown pending(std::uint64_t{2} * (job.size() - 1));
  for (Rank step = 1; step < job.size(); ++step) {
    for (const bool is_send : {false, true}) {
      post(is_send, (job.rank() + step) % job.size(), replay::Team::first_tag + 1,
           [&pending](const Completion&) { pending.arrive(); });
    }
  }
  pending.wait();
}

void greet_all(replay::Messenger& messenger) {
  greet_all(messenger, [&](bool is_send, Rank peer, Tag tag, Callback callback) {
    is_send ? messenger.send(peer, tag, {}, 0, std::move(callback))
            : messenger.receive(peer, tag, {}, 0, std::move(callback));
  });
}

}  // namespace landfall::bench
