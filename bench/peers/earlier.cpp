#include "bench/peers/earlier.hpp"

#include <dlfcn.h>

#include <filesystem>
#include <stdexcept>

namespace landfall::bench {

System earlier_landfall(const std::string& library) {
  if (library.empty()) throw std::invalid_argument("--system earlier needs --library");
  void* const module = dlopen(std::filesystem::absolute(library).c_str(), RTLD_NOW);
  void* const entry = module == nullptr ? nullptr : dlsym(module, "join_earlier_landfall");
  if (entry == nullptr) throw std::runtime_error(dlerror());
  const auto join = reinterpret_cast<replay::Messenger* (*)(ReadyQueue&)>(entry);
  return {.name = "earlier", .join = [join](ReadyQueue& queue) {
            return std::unique_ptr<replay::Messenger>(join(queue));
          }};
}

}  // namespace landfall::bench
