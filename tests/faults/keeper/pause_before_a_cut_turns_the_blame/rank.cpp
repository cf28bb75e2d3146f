// A model-made test of checkpoints: a rank for keeper_lab.py that makes the calls on its standard
// input. A line is "ID VERB [STEP]", and is answered by "ID RESULT...".
#include <iostream>
#include <landfall/checkpoints.hpp>
#include <sstream>

#include "../../exits/common.hpp"

namespace {

void answer(const std::string& id, const Error& error, std::uint64_t value = 0) {
  say("%s %s %s", id.c_str(), name_of(error.code).data(),
      (error ? error.message : std::to_string(value)).c_str());
}

}  // namespace

int main() {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const std::vector<char> block(100'000);
  const char* const folder = getenv("SAVES_FOLDER");
  Checkpoints checkpoints(node, {.folder = folder ? folder : "", .subject = "ledger"});
  View view;
  answer("joined", {});
  for (std::string line; std::getline(std::cin, line);) {
    std::string id, verb;
    std::uint64_t step = 0;
    std::istringstream(line) >> id >> verb >> step;
    if (verb == "view") {
      const auto next = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
      view = next.view;
      answer(id, next.error, view ? view.members().size() : 0);
    } else if (verb == "restore") {
      checkpoints.restore(view, {node.rank()},
                          [id](const Restored& done) { answer(id, done.error, done.step); });
    } else if (verb == "save") {
      checkpoints.save(step, {{node.rank(), 0, block}},
                       [id](const Completion& done) { answer(id, done.error); });
    } else if (verb == "close") {
      answer(id, node.close());
      break;
    }
  }
}
