#include "bootstrap/script.hpp"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <vector>

namespace landfall::bootstrap {
namespace {

namespace fs = std::filesystem;

/// The letters of its options, by what follows them.
struct Interpreter {
  std::string_view name;
  std::string_view before_code;
  std::string_view before_a_value;
  std::string_view before_a_module{};
};

constexpr std::array interpreters{
    Interpreter{"python", "c", "WX", "m"},    Interpreter{"pypy", "c", "WX", "m"},
    Interpreter{"julia", "eE", "CJLpt", "m"}, Interpreter{"lua", "e", "l"},
    Interpreter{"luajit", "e", "jl"},         Interpreter{"perl", "eE", "IMm"},
    Interpreter{"ruby", "e", "CEIr"}};

std::vector<std::string> arguments_of(const fs::path& process) {
  std::ifstream file(process / "cmdline");
  std::vector<std::string> words;
  std::string word;
  for (std::getline(file, word, '\0'); std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

fs::path parent_of(const fs::path& process) {
  std::ifstream status(process / "status");
  std::string word;
  while (status >> word && word != "PPid:") {
  }
  return fs::path("/proc") / (status >> word ? word : "0");
}

bool is_a_python_worker(std::span<const std::string> arguments) {
  const auto option = std::ranges::find(arguments, "-c");
  return arguments.end() - option > 1 &&
         (option[1].starts_with("from multiprocessing.") ||
          option[1].find("from multiprocessing.forkserver") != std::string::npos);
}

}  // namespace

std::string script_among(std::string_view executable, std::span<const std::string> arguments) {
  const std::string_view name = executable.substr(0, executable.find_first_of("0123456789 "));
  const auto* const known = std::ranges::find(interpreters, name, &Interpreter::name);
  if (known == interpreters.end()) return {};
  bool may_be_a_value = false;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string& word = arguments[index];
    if (word == "-" || word.starts_with("--eval") || word.starts_with("--print")) return {};
    if (!word.starts_with('-')) {
      if (may_be_a_value && word.find('.') == std::string::npos) return {};
      return fs::path(word).filename();
    }
    may_be_a_value = word.starts_with("--") && word != "--" && word.find('=') == std::string::npos;
    for (std::size_t at = 1; at < word.size() && word[1] != '-'; ++at) {
      const auto is_in = [&](std::string_view letters) {
        return letters.find(word[at]) != std::string_view::npos;
      };
      const bool is_last = at + 1 == word.size();
      if (is_in(known->before_code)) return {};
      if (is_in(known->before_a_module) && !is_last) return word.substr(at + 1);
      if (!is_in(known->before_a_value)) continue;
      if (is_last) ++index;
      break;
    }
  }
  return {};
}

std::string script_of_this_process() {
  fs::path process = "/proc/self";
  while (is_a_python_worker(arguments_of(process))) process = parent_of(process);
  std::error_code unknown;
  return script_among(fs::read_symlink(process / "exe", unknown).filename().string(),
                      arguments_of(process));
}

}  // namespace landfall::bootstrap
