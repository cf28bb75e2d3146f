// A model-made test. The members commit a step without waiting, and ask for the next view. There
// they commit that step again with a new note, as after moving their copies.
#include <cstdio>
#include <future>
#include <landfall/landfall.hpp>
#include <string_view>

using namespace landfall;

int main() {
  const char* const control = std::getenv("CONTROL");
  const bool waits = control != nullptr && std::string_view(control) != "0";
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  const auto next_view = [&] {
    auto [error, view] = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) throw Exception(error.code, error.message);
    return view;
  };
  View view = next_view();
  int lost = 0;
  for (std::uint64_t step = 1; step <= 300; ++step) {
    std::promise<void> first;
    const std::future<void> has_ended = first.get_future();
    view.commit({step, "old places"},
                [first = std::move(first)](const Completion&) mutable { first.set_value(); });
    if (waits) has_ended.wait();
    view = next_view();
    has_ended.wait();
    const Completion second = block_on([&](auto then) {
      view.commit({step, "new places"}, std::move(then));
    });
    view = next_view();
    if (!second.ok() || view.committed().value_or(Commit{}).note != "new places") ++lost;
  }
  std::printf("rounds %s %d\n", lost == 0 ? "ok" : "lost", lost);
}
