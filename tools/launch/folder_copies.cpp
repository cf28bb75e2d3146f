#include "launch/folder_copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "bootstrap/background.hpp"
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
/// One whose disk takes longer holds up no rank's output.
constexpr std::chrono::seconds time_for_a_piece{5};
constexpr unsigned pulses_between_notes = 10;
constexpr const char* output_page = "output";
constexpr std::uint64_t most_bytes_in_a_piece = 1 << 20;
/// As the size of a deputy's file.
constexpr std::uint64_t cannot_write = UINT64_MAX;

/// As the `rank` of a `Kind::copy`, and of its answer.
enum Errand : std::uint8_t { store, survey, fetch, conclude };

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

bool is_own_folder(const AgentSetup& setup) {
  return contents_of(fs::path(setup.job_dir) / record_file) == setup.record;
}

/// Empty if the file does not have all of it.
std::optional<std::string> read_piece(const fs::path& file, std::uint64_t from, std::uint64_t end) {
  std::string bytes(std::min(end - std::min(from, end), most_bytes_in_a_piece), '\0');
  std::ifstream input(file);
  input.seekg(static_cast<std::streamoff>(from)).read(bytes.data(), std::ssize(bytes));
  if (input.gcount() < std::ssize(bytes)) return std::nullopt;
  return bytes;
}

/// Returns the file's size. Hosts may share it. Each then finds the bytes there already, or writes
/// the same again.
std::uint64_t write_piece(const fs::path& folder, const Message& piece) {
  const fs::path path = folder / OutputFile{piece.process, piece.stream}.name();
  const os::Descriptor file(
      checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "copy the output"));
  const auto size = [&] { return static_cast<std::uint64_t>(::lseek(file.get(), 0, SEEK_END)); };
  if (size() >= piece.number && size() < piece.number + piece.text.size()) {
    const auto at = static_cast<off_t>(piece.number);
    const bool is_written = ::pwrite(file.get(), piece.text.data(), piece.text.size(), at) > 0;
    checked(is_written ? 0 : -1, "copy the output");
  }
  return size();
}

/// The first host's `landfall run` has the lock as its input, which its shell shares.
void release_the_shells_lock(const AgentSetup& setup) {
  std::error_code is_missing;
  if (fs::equivalent("/proc/self/fd/0", fs::path(setup.job_dir) / running_file, is_missing))
    ::flock(STDIN_FILENO, LOCK_UN);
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

void write_status(const AgentSetup& setup, int status) {
  if (is_own_folder(setup))
    bootstrap::PrivateFolder(setup.job_dir).write(status_file, fmt::format("{}\n", status));
}

void mark_as_lasting(const AgentSetup& setup, bool is_lasting) {
  const fs::path path = fs::path(setup.job_dir) / lasting_file;
  if (is_lasting) {
    const os::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  } else {
    ::unlink(path.c_str());
  }
}

struct FolderCopy::Folder {
  AgentSetup setup;
  os::Descriptor lock{};

  Message answer(const Message& piece) try {
    const fs::path folder = setup.job_dir;
    if (!lock) {
      claim_detached_folder(setup);
      mark_as_lasting(setup, true);
      lock = os::Descriptor(
          ::open((folder / running_file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
      ::flock(lock.get(), LOCK_SH);
    }
    Message reply{Kind::copied, piece.rank, piece.process, piece.stream, piece.number};
    if (piece.rank == store) reply.number = write_piece(folder, piece);
    if (piece.rank == survey) reply.text = wire::pack(output_in(folder));
    if (piece.rank == conclude) write_status(setup, static_cast<int>(piece.number));
    if (piece.rank == fetch) {
      const fs::path path = folder / OutputFile{piece.process, piece.stream}.name();
      reply.text = read_piece(path, piece.number, size_of(path)).value_or("");
      if (reply.text.empty()) reply.number = cannot_write;
    }
    return reply;
  } catch (const std::exception&) {
    // `attach` then turns to a copy that is kept up.
    lock = {};
    release_the_shells_lock(setup);
    return {.kind = Kind::copied, .number = cannot_write};
  }
};

void FolderCopy::work(Link& link) {
  if (answer_.valid() && answer_.wait_for(Clock::duration{}) == std::future_status::ready)
    link.send(answer_.get());
  if (answer_.valid() || pieces_.empty()) return;
  used_at_ = Clock::now();
  if (!folder_) folder_ = std::make_shared<Folder>(Folder{setup_});
  answer_ = bootstrap::in_background(
      "copy the output", {},
      [folder = folder_, piece = std::move(pieces_.front())] { return folder->answer(piece); });
  pieces_.pop_front();
}

void FolderCopy::note_pulse() {
  if (Clock::now() > used_at_ + 10 * pulse_period) folder_.reset();
}

FolderCopies::FolderCopies(Agents& agents, const Ledger& ledger, std::function<void()> on_loss)
    : agents_(agents),
      ledger_(ledger),
      folder_(agents.setup().job_dir),
      has_failed_(!is_own_folder(agents.setup())),
      term_(static_cast<std::uint32_t>(agents.term())),
      sizes_(has_failed_ ? OutputSizes{} : output_in(folder_)),
      on_loss_(std::move(on_loss)) {
  Notebook{ledger.pages()}.get(output_page, noted_sizes_);
  if (has_failed_) folder_ = "/dev/null";  // No file of another job must be copied.
  agents_.observe(*this);
  thread_ = std::jthread(std::bind_front(&FolderCopies::run, this));
}

bool FolderCopies::Deputy::is_awaited() const {
  return !has_failed && busy_for <= time_for_a_piece;
}

void FolderCopies::remember(Notebook& notebook) const { notebook.put(output_page, noted_sizes_); }

void FolderCopies::wake() {
  has_work_ = true;
  woken_.notify_one();
}

void FolderCopies::after_copying(std::function<void()> then, bool is_final) {
  if (deputies_.empty()) choose_deputies();
  waiters_.push_back({std::move(then), is_final});
  wake();
}

void FolderCopies::send_status(int status) {
  for (const auto& [place, deputy] : deputies_) {
    if (!deputy.is_awaited() || !deputy.has_caught_up || place == agents_.setup().place) continue;
    agents_.send(place, {Kind::copy, conclude, 0, 0, static_cast<std::uint64_t>(status)});
  }
}

/// One stays when a host that comes before it returns, since that has yet to catch up.
void FolderCopies::choose_deputies() {
  // A job that fails before it has joined leaves no folder.
  if (!ledger_.has_entries()) return;
  std::vector<Place> order;
  for (Place place = 0; place < agents_.places(); ++place) {
    if (agents_.is_heard(place)) order.push_back(place);
  }
  std::ranges::sort(order, comes_before);
  order.resize(std::min(order.size(), most_deputies));
  for (const Place place : order) deputies_.try_emplace(place);
}

void FolderCopies::run(const std::stop_token& stop) {
  for (std::unique_lock lock(agents_.mutex());
       woken_.wait(lock, stop, [this] { return has_work_; });) {
    has_work_ = false;
    keep_fetched(lock);
    measure(lock);
    std::vector<Place> places;
    places.reserve(deputies_.size());
    for (const auto& [place, deputy] : deputies_) places.push_back(place);
    for (const Place place : places) send_piece(place, lock);
    look_for_losses();
    for (; !waiters_.empty() && is_served(waiters_.front()); waiters_.pop_front())
      waiters_.front().then();
  }
}

void FolderCopies::measure(std::unique_lock<std::mutex>& lock) {
  const std::size_t earlier = waiters_.size();
  lock.unlock();
  OutputSizes own{{{term_, 0}, 0}, {{term_, 1}, 0}};
  for (auto& [file, size] : own) size = size_of(folder_ / file.name());
  lock.lock();
  for (const auto& [file, size] : own) sizes_[file] = size;
  for (std::size_t i = earlier; i > 0 && !waiters_[i - 1].sizes; --i) waiters_[i - 1].sizes = own;
}

void FolderCopies::keep_fetched(std::unique_lock<std::mutex>& lock) {
  for (const Message& piece : std::exchange(fetched_, {})) {
    lock.unlock();
    std::optional<std::uint64_t> size;
    try {
      size = write_piece(folder_, piece);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): there is no size then.
    }
    lock.lock();
    has_failed_ |= size.value_or(0) <= piece.number;
    if (size) sizes_[{piece.process, piece.stream}] = *size;
  }
}

std::optional<OutputFile> FolderCopies::wanted_from(const Deputy& deputy) const {
  for (const auto& each : deputy.sizes) {
    if (!has_failed_ && each.first.term < term_ && each.second > 0 && !covers(sizes_, {each}))
      return each.first;
  }
  return std::nullopt;
}

void FolderCopies::send_piece(Place place, std::unique_lock<std::mutex>& lock) {
  if (!deputies_.contains(place)) return;
  Deputy& deputy = deputies_.at(place);
  auto next =
      std::ranges::find_if(sizes_, [&](const auto& each) { return !covers(deputy.sizes, {each}); });
  if (deputy.has_failed || deputy.busy_for) return;
  if (const std::optional<OutputFile> file = wanted_from(deputy); file || !deputy.is_surveyed) {
    deputy.busy_for.emplace();
    if (!file) return agents_.send(place, {Kind::copy, survey});
    return agents_.send(place, {Kind::copy, fetch, file->term, file->stream, sizes_[*file]});
  }
  deputy.has_caught_up |= next == sizes_.end();
  if (next == sizes_.end() && deputy.is_owed_a_word) next = sizes_.begin();
  if (next == sizes_.end()) return;
  const auto [file, size] = *next;
  const std::uint64_t offset = std::min(deputy.sizes[file], size);
  deputy.is_owed_a_word = false;
  deputy.busy_for.emplace();
  lock.unlock();
  std::optional<std::string> bytes = read_piece(folder_ / file.name(), offset, size);
  lock.lock();
  if (bytes)
    agents_.send(place, {Kind::copy, store, file.term, file.stream, offset, std::move(*bytes)});
}

/// In the earlier terms' files.
bool FolderCopies::are_all_level() const {
  const OutputSizes earlier(sizes_.begin(), sizes_.lower_bound({term_, 0}));
  return std::ranges::all_of(deputies_, [&](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_awaited() ||
           (deputy.has_caught_up && !wanted_from(deputy) && covers(deputy.sizes, earlier));
  });
}

/// It gives the agents time to come, unless the job ends first.
void FolderCopies::look_for_losses() {
  if (!on_loss_ || has_failed_) return;
  const bool is_time =
      pulses_ * pulse_period > longest_lull || std::ranges::any_of(waiters_, &Waiter::is_final);
  if (!is_time || !are_all_level()) return;
  const std::function<void()> on_loss = std::exchange(on_loss_, {});
  if (!covers(sizes_, noted_sizes_)) on_loss();
  noted_sizes_ = sizes_;
}

bool FolderCopies::is_served(const Waiter& waiter) const {
  if (!waiter.sizes || (waiter.is_final && !are_all_level())) return false;
  return std::ranges::all_of(deputies_, [&](const auto& each) {
    const Deputy& deputy = each.second;
    return !deputy.is_awaited() || !deputy.has_caught_up || covers(deputy.sizes, *waiter.sizes);
  });
}

void FolderCopies::on_message(Place place, const Message& message) {
  if (message.kind != Kind::copied || !deputies_.contains(place)) return;
  Deputy& deputy = deputies_.at(place);
  deputy.has_failed |= message.number == cannot_write;
  if (!deputy.has_failed) {
    if (message.rank == store) deputy.sizes[{message.process, message.stream}] = message.number;
    if (message.rank == fetch) fetched_.push_back(message);
    if (message.rank == survey) deputy.is_surveyed = wire::Decoder{message.text}.take(deputy.sizes);
  }
  deputy.busy_for.reset();
  wake();
}

void FolderCopies::on_tick(Clock::duration since_last) {
  const bool is_pulse = (since_pulse_ += since_last) >= pulse_period;
  if (is_pulse) since_pulse_ = {};
  if (is_pulse && pulses_++ % pulses_between_notes == 4) {
    if (!on_loss_) after_copying([this, sizes = sizes_] { noted_sizes_ = sizes; });
    // Its disk may have room again.
    std::erase_if(deputies_, [](const auto& each) { return each.second.has_failed; });
  }
  std::erase_if(deputies_, [this](const auto& each) { return !agents_.is_heard(each.first); });
  if (is_pulse || deputies_.size() < most_deputies) choose_deputies();
  for (auto& [place, deputy] : deputies_) {
    deputy.is_owed_a_word |= is_pulse;
    if (deputy.busy_for) *deputy.busy_for += since_last;
  }
  wake();
}

}  // namespace landfall::launch
