// A model-made test of rare cases of the store and the collectives.
#include "common.hpp"

// Rank 0's only worker is in a long task when both ranks post a sum with a function, and rank 1
// then stops. In the control rank 1 has not posted, so the function is not due.
void late_failure(Node& node, ThreadPool& pool) {
  std::vector<double> values(1 << 20, 1);
  meet(node);
  std::atomic<double> failed_at = 0;
  const auto hear = AtOnce([&](const Completion& done) { failed_at = done.ok() ? -1 : now(); });
  if (node.rank() == 0) pool.submit([] { pause_for(20); });
  if (node.rank() == 0 || !control) node.collectives().allreduce(values, std::plus<double>(), hear);
  pause_for(1);
  if (node.rank() == 1) raise(SIGSTOP);
  const double stopped_at = now();
  if (!within(30, [&] { return failed_at != 0; }) || failed_at < 0) quit("the sum did not fail");
  judge(failed_at - stopped_at < 10, "the error came after %.1f s", failed_at - stopped_at);
  fflush(stdout);
  node.abort(1, "the test is over");
}

// A pin of the rank's own block outlives its store, and the rank goes on to use 200 other channels.
// The control uses none.
void late_release(Node& node, ThreadPool& /*pool*/) {
  const Bytes block(100);
  std::atomic<int> code = -1;
  Pinned pin;
  {
    Store store(node.channel(1));
    store.publish(1, block, [&](const Completion& done) { code = int(done.error.code); });
    pin = get(store, 0, 1);
    store.withdraw(1);
  }
  for (ChannelId id = 2; !control && id < 202; ++id) {
    Store other(node.channel(id));
    inspect(other);
  }
  pin = {};
  if (!within(10, [&] { return code >= 0; })) quit("the block was not released");
  judge(code == 0, "`released` got %s", name_of(ErrorCode(code.load())).data());
}

int main(int, char** argv) {
  const std::map<std::string, void (*)(Node&, ThreadPool&)> cases{{"late_failure", late_failure},
                                                                  {"late_release", late_release}};
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  cases.at(argv[1])(node, pool);
  fflush(stdout), _exit(0);
}
