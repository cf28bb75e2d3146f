// A record is never received. The program stores the result of `close`, and reads it only if it has
// an argument.
#include <array>
#include <landfall/landfall.hpp>

int main(int count, char**) {
  landfall::ThreadPool pool(1);
  const landfall::Node node = landfall::Node::join({}, pool);
  const std::array<char, 8> record{};
  std::ignore = node.send_copy(0, 7, record);
  const landfall::Error error = node.close();
  return count > 1 && error ? 3 : 0;
}
