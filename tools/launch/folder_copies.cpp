#include "launch/folder_copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/text.hpp"
#include "launch/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using Kind = Message::Kind;

constexpr std::array stream_names{"output", "errors"};
/// With the supervisor's own host, which is usually one of them.
constexpr std::size_t most_deputies = 5;
constexpr std::uint64_t most_bytes_in_a_piece = 1 << 20;
/// As the size of a deputy's file.
constexpr std::uint64_t cannot_write = UINT64_MAX;

bool covers(const OutputSizes& copy, const OutputSizes& sizes) {
  return std::ranges::all_of(sizes, [&](const auto& file) {
    return copy.contains(file.first) && copy.at(file.first) >= file.second;
  });
}

std::uint64_t size_of(const fs::path& file) {
  std::error_code is_missing;
  const std::uint64_t size = fs::file_size(file, is_missing);
  return is_missing ? 0 : size;
}

}  // namespace

std::string OutputFile::name() const {
  return term <= 1 ? stream_names.at(stream) : fmt::format("{}.{}", stream_names.at(stream), term);
}

OutputSizes output_in(const fs::path& folder) {
  OutputSizes sizes;
  for (const std::string& name : bootstrap::PrivateFolder(folder).names()) {
    const auto term = bootstrap::parse_number<std::uint32_t>(name.substr(name.find('.') + 1));
    for (const std::uint32_t stream : {0, 1}) {
      const OutputFile file{term.value_or(1), stream};
      if (name == file.name()) sizes[file] = size_of(folder / name);
    }
  }
  return sizes;
}

bool is_running_in(const fs::path& folder) {
  const os::Descriptor running(::open((folder / running_file).c_str(), O_RDWR | O_CLOEXEC));
  return running && ::flock(running.get(), LOCK_EX | LOCK_NB) != 0;
}

void claim_detached_folder(const AgentSetup& setup) {
  bootstrap::PrivateFolder folder(setup.job_dir);
  folder.claim();
  const std::optional<std::string> record = folder.read(record_file);
  if (record == setup.record) return;
  if (record ? is_running_in(folder.path()) : !output_in(folder.path()).empty())
    throw std::runtime_error("another job has the folder " + folder.path());
  // The user need not know which hosts an earlier job has left copies on.
  if (record) {
    fs::rename(folder.path(), fmt::format("{}.before-{:016x}", folder.path(), setup.launch));
    folder.claim();
  }
  folder.write_once(record_file, setup.record);
}

/// Hosts may share the folder. Each then finds the bytes there already, or writes the same again.
Message FolderCopy::take(const Message& piece) try {
  used_at_ = Clock::now();
  const fs::path folder = setup_.job_dir;
  if (!lock_) {
    claim_detached_folder(setup_);
    bootstrap::PrivateFolder(folder).write_once(lasting_file, "");
    lock_ =
        os::Descriptor(::open((folder / running_file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    ::flock(lock_.get(), LOCK_SH);
  }
  if (piece.stream >= stream_names.size()) {
    write_status(static_cast<int>(piece.number));
    return {Kind::copied};
  }
  const fs::path path = folder / OutputFile{piece.process, piece.stream}.name();
  const os::Descriptor file(
      checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "copy the output"));
  const auto size = [&] { return static_cast<std::uint64_t>(::lseek(file.get(), 0, SEEK_END)); };
  if (size() >= piece.number && size() < piece.number + piece.text.size()) {
    const auto offset = static_cast<off_t>(piece.number);
    const bool is_written = ::pwrite(file.get(), piece.text.data(), piece.text.size(), offset) > 0;
    checked(is_written ? 0 : -1, "copy the output");
  }
  return {Kind::copied, 0, piece.process, piece.stream, size()};
} catch (const std::exception&) {
  lock_ = {};
  return {.kind = Kind::copied, .number = cannot_write};
}

void FolderCopy::note_pulse() {
  if (Clock::now() > used_at_ + 10 * pulse_period) lock_ = {};
}

void FolderCopy::write_status(int status) const {
  bootstrap::PrivateFolder(setup_.job_dir).write(status_file, fmt::format("{}\n", status));
}

FolderCopies::FolderCopies(Agents& agents, const Ledger& ledger)
    : agents_(agents),
      ledger_(ledger),
      folder_(agents.setup().job_dir),
      sizes_(output_in(folder_)) {
  agents_.observe(*this);
}

void FolderCopies::measure() {
  for (const std::uint32_t stream : {0, 1}) {
    const OutputFile own{static_cast<std::uint32_t>(agents_.term()), stream};
    sizes_[own] = size_of(folder_ / own.name());
  }
}

void FolderCopies::after_copying(std::function<void()> then, bool is_final) {
  measure();
  choose_deputies();
  waiters_.push_back({sizes_, std::move(then), is_final});
  go_on();
}

void FolderCopies::send_status(int status) {
  for (const auto& [place, deputy] : deputies_) {
    if (deputy.has_failed || place == agents_.setup().place) continue;
    agents_.send(place, {.kind = Kind::copy,
                         .stream = stream_names.size(),
                         .number = static_cast<std::uint64_t>(status)});
  }
}

void FolderCopies::choose_deputies() {
  std::erase_if(deputies_, [this](const auto& each) { return !agents_.is_heard(each.first); });
  // A job that fails before it has joined leaves no folder.
  if (deputies_.size() >= most_deputies || !ledger_.has_entries()) return;
  std::vector<Place> order;
  for (Place place = 0; place < agents_.places(); ++place) {
    if (agents_.is_heard(place)) order.push_back(place);
  }
  std::ranges::sort(order, comes_before);
  for (const Place place : order) {
    if (deputies_.size() < most_deputies) deputies_.try_emplace(place);
  }
}

void FolderCopies::send_piece(Place place, Deputy& deputy, bool must_send) {
  auto next =
      std::ranges::find_if(sizes_, [&](const auto& each) { return !covers(deputy.sizes, {each}); });
  deputy.has_caught_up |= next == sizes_.end();
  if (next == sizes_.end() && must_send) next = sizes_.begin();
  if (next == sizes_.end() || deputy.has_failed || deputy.is_busy) return;
  const auto& [file, size] = *next;
  // The first piece is empty, and asks how much it has.
  const std::uint64_t offset =
      deputy.sizes.contains(file) ? std::min(deputy.sizes[file], size) : size;
  std::string bytes(std::min(size - offset, most_bytes_in_a_piece), '\0');
  std::ifstream input(folder_ / file.name());
  input.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
  deputy.has_failed = input.gcount() < std::ssize(bytes);
  if (deputy.has_failed) return;
  deputy.is_busy = true;
  agents_.send(place, {Kind::copy, 0, file.term, file.stream, offset, std::move(bytes)});
}

void FolderCopies::go_on(bool must_send) {
  for (auto& [place, deputy] : deputies_) send_piece(place, deputy, must_send);
  const auto is_served = [this](const Waiter& waiter) {
    return std::ranges::all_of(deputies_, [&](const auto& each) {
      const Deputy& deputy = each.second;
      return deputy.has_failed || (!deputy.has_caught_up && !waiter.is_final) ||
             covers(deputy.sizes, waiter.sizes);
    });
  };
  while (!waiters_.empty() && is_served(waiters_.front())) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.then();
  }
}

void FolderCopies::on_message(Place place, const Message& message) {
  if (message.kind != Kind::copied || !deputies_.contains(place)) return;
  Deputy& deputy = deputies_.at(place);
  deputy.has_failed |= message.number == cannot_write;
  deputy.sizes[{message.process, message.stream}] = message.number;
  deputy.is_busy = false;
  go_on();
}

void FolderCopies::on_tick(Clock::duration since_last) {
  const bool is_pulse = (since_pulse_ += since_last) >= pulse_period;
  if (is_pulse) since_pulse_ = {};
  choose_deputies();
  measure();
  go_on(is_pulse);
}

}  // namespace landfall::launch
