#include "launcher.hpp"

#include <dlfcn.h>
#include <pmix.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <nlohmann/json.hpp>

#include "fail.hpp"

/// The function in the PMIx that MPI has loaded. To link one could give MPI another than its own.
#define LOADED(function) reinterpret_cast<decltype(&(function))>(dlsym(library(), #function))

namespace landfall::starpu_mpi {
namespace {

using namespace std::chrono_literals;

void* library() {
  static void* const loaded = dlopen("libpmix.so.2", RTLD_LAZY | RTLD_NOLOAD);
  return loaded;
}

/// The texts carry the job's secret.
pmix_info_t only_in_this_job() {
  pmix_info_t range{};
  std::string_view(PMIX_RANGE).copy(range.key, PMIX_MAX_KEYLEN);
  range.value.type = PMIX_DATA_RANGE;
  range.value.data.range = PMIX_RANGE_NAMESPACE;
  return range;
}

pmix_status_t publish(const std::string& key, std::string text) {
  std::array entries{pmix_info_t{}, only_in_this_job()};
  key.copy(entries[0].key, PMIX_MAX_KEYLEN);
  entries[0].value.type = PMIX_STRING;
  entries[0].value.data.string = text.data();
  return LOADED(PMIx_Publish)(entries.data(), entries.size());
}

pmix_status_t look_up(const std::string& key, std::string& text) {
  const pmix_info_t range = only_in_this_job();
  pmix_pdata_t entry{};
  key.copy(entry.key, PMIX_MAX_KEYLEN);
  if (const pmix_status_t status = LOADED(PMIx_Lookup)(&entry, 1, &range, 1)) return status;
  if (entry.value.type != PMIX_STRING) return PMIX_ERR_TYPE_MISMATCH;
  text = std::unique_ptr<char, void (*)(void*)>(entry.value.data.string, std::free).get();
  return PMIX_SUCCESS;
}

[[noreturn]] void fail_with(pmix_status_t status) {
  fail("the ranks could not exchange addresses: PMIx error {}", status);
}

std::string wait_for(const std::string& key, const Pause& pause) {
  for (auto time = 1ms;; time = std::min(2 * time, 250ms)) {
    std::string text;
    const pmix_status_t status = look_up(key, text);
    if (status == PMIX_SUCCESS) return text;
    if (status != PMIX_ERR_NOT_FOUND && status != PMIX_ERR_TIMEOUT) fail_with(status);
    pause(time);
  }
}

std::string key_of(const std::string& name, auto part) {
  return fmt::format("landfall.{}.{}", name, part);
}

/// Of this process's latest start.
pmix_status_t publishing_status = PMIX_ERR_NOT_SUPPORTED;

}  // namespace

// Rank 0 collects the texts, so that each other rank has only one to look up.
std::optional<std::vector<std::string>> gather_at_the_launcher(
    const std::string& name, const std::string& mine, Rank rank, Rank size,
    const std::function<void()>& on_started, const Pause& pause) {
  if (library() == nullptr || LOADED(PMIx_Initialized)() == 0) return std::nullopt;
  publishing_status = publish(key_of(name, rank), mine);
  if (publishing_status != PMIX_SUCCESS) return std::nullopt;
  on_started();
  if (rank != 0)
    return nlohmann::json::parse(wait_for(key_of(name, "all"), pause))
        .get<std::vector<std::string>>();
  std::vector<std::string> all{mine};
  while (all.size() < size) all.push_back(wait_for(key_of(name, all.size()), pause));
  if (const pmix_status_t status = publish(key_of(name, "all"), nlohmann::json(all).dump()))
    fail_with(status);
  return all;
}

void fail_if_it_gathers_at_the_launcher(const std::string& name, Rank other) {
  if (publishing_status == PMIX_ERR_NOT_SUPPORTED) return;
  if (std::string text; look_up(key_of(name, other), text) == PMIX_SUCCESS)
    fail_with(publishing_status);
}

}  // namespace landfall::starpu_mpi
