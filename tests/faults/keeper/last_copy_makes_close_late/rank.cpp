// A model-made test of handovers: a rank for keeper_lab.py that makes the calls on its standard
// input. A line is "ID VERB [STEP BYTES PARTS]", and is answered by "ID RESULT...". After `exit`,
// an exit handler takes the further calls.
#include <iostream>
#include <landfall/checkpoints.hpp>
#include <sstream>

#include "../../exits/common.hpp"

namespace {

const Node* node = nullptr;
Checkpoints* checkpoints = nullptr;

void answer(const std::string& id, const Error& error, std::uint64_t value = 0) {
  say("%s %s %s", id.c_str(), name_of(error.code).data(),
      (error ? error.message : std::to_string(value)).c_str());
}

void save(const std::string& id, std::uint64_t step, std::size_t bytes, PartId parts) {
  const auto block = std::make_shared<const std::vector<char>>(bytes, step);
  std::vector<SavedBlock> blocks;
  blocks.reserve(parts);
  for (PartId part = 0; part < parts; ++part)
    blocks.push_back({(part * node->size()) + node->rank(), 0, *block});
  checkpoints->save(step, std::move(blocks),
                    [id, block](const Completion& done) { answer(id, done.error); });
}

void obey() {
  for (std::string line; node != nullptr && std::getline(std::cin, line);) {
    std::string id, verb;
    std::uint64_t step = 0, bytes = 1000, parts = 1;
    std::istringstream(line) >> id >> verb >> step >> bytes >> parts;
    if (verb == "restore") {
      const auto next = block_on<NextView>([&](auto then) { node->next_view(std::move(then)); });
      checkpoints->restore(next.view, {node->rank()},
                           [id](const Restored& done) { answer(id, done.error, done.step); });
    } else if (verb == "save") {
      save(id, step, bytes, parts);
    } else if (verb == "exit") {
      std::exit(0);
    } else if (verb == "close") {
      answer(id, node->close());
      break;
    }
  }
  node = nullptr;
  checkpoints = nullptr;
}

}  // namespace

int main() {
  ThreadPool pool(1);
  const Node own_node = Node::join(Options::from_environment(), pool);
  std::atexit(obey);
  Checkpoints own_checkpoints(own_node);
  node = &own_node;
  checkpoints = &own_checkpoints;
  answer("joined", {});
  obey();
}
