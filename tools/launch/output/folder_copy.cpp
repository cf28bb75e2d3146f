#include "launch/output/folder_copy.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "bootstrap/background.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "launch/output/output_folder.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using Kind = Message::Kind;

/// The first host's `landfall run` has the lock as its input, which its shell shares.
void release_the_shells_lock(const AgentSetup& setup) {
  std::error_code is_missing;
  if (fs::equivalent("/proc/self/fd/0", fs::path(setup.job_dir) / running_file, is_missing))
    ::flock(STDIN_FILENO, LOCK_UN);
}

}  // namespace

struct FolderCopy::Folder {
  AgentSetup setup;
  os::Descriptor lock{};

  /// A cleaner may have taken its files since the last time.
  void claim() {
    const fs::path folder = setup.job_dir;
    if (lock && fs::exists(folder / record_file) && fs::exists(folder / running_file)) return;
    if (lock) {
      bootstrap::PrivateFolder files(folder);
      files.claim();
      files.write_once(record_file, setup.record);
    }
    claim_detached_folder(setup);
    mark_as_lasting(setup, true);
    // An earlier process may have ended before its sync.
    for (const auto& [file, size] : output_in(folder))
      write_piece(folder, {Kind::copy, store, file.term, file.stream});
    lock =
        os::Descriptor(::open((folder / running_file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    ::flock(lock.get(), LOCK_SH);
  }

  Message answer(const Message& piece) try {
    const fs::path folder = setup.job_dir;
    claim();
    ::futimens(lock.get(), nullptr);  // By this, `attach` tells that the copy is kept up.
    Message reply{Kind::copied, piece.rank, piece.process, piece.stream, piece.number};
    if (piece.rank == store || piece.rank == survey) {
      OutputSizes sizes = output_in(folder);
      if (piece.rank == store) sizes[{piece.process, piece.stream}] = write_piece(folder, piece);
      reply.text = wire::pack(sizes);
    }
    if (piece.rank == conclude) write_status(setup, static_cast<int>(piece.number));
    if (piece.rank == fetch) {
      const fs::path path = folder / OutputFile{piece.process, piece.stream}.name();
      const auto bytes = wire::unpack<std::uint64_t>(piece.text).value_or(0);
      reply.text = read_piece(path, piece.number, piece.number + bytes).value_or("");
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

void FolderCopy::take(const Message& piece) {
  is_dismissed_ |= piece.rank == dismiss;
  if (piece.rank != dismiss) pieces_.push_back(piece);
}

void FolderCopy::work(Link& link) try {
  if (answer_.valid() && answer_.wait_for(Clock::duration{}) == std::future_status::ready)
    link.send(answer_.get());
  if (answer_.valid() || pieces_.empty()) return;
  used_at_ = Clock::now();
  if (!folder_) folder_ = std::make_shared<Folder>(Folder{setup_});
  answer_ = bootstrap::in_background(
      "copy the output", {},
      [folder = folder_, piece = pieces_.front()] { return folder->answer(piece); });
  pieces_.pop_front();
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the next look may get a thread.
}

void FolderCopy::note_pulse() {
  if (Clock::now() > used_at_ + 10 * pulse_period) folder_.reset();
}

}  // namespace landfall::launch
