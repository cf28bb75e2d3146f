#include "chaos/record/history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "chaos/record/log.hpp"

namespace landfall::chaos {
namespace {

void require(const std::filesystem::path& path) {
  if (std::ifstream(path)) return;
  throw std::runtime_error("cannot read " + path.string() +
                           ", and part of the records proves nothing");
}

}  // namespace

IncarnationFiles::IncarnationFiles(const std::filesystem::path& folder, Rank rank,
                                   unsigned number) {
  const auto named = [&](std::string_view kind) {
    return folder / fmt::format("{}.{}.{}", rank, number, kind);
  };
  operations = named("operations");
  notes = named("notes");
  samples = named("samples");
  turns = named("turns");
  growths = named("growths");
  starvations = named("starvations");
  output = named("log");
}

unsigned count_incarnations(const std::filesystem::path& folder, Rank rank) {
  unsigned count = 0;
  while (exists(IncarnationFiles(folder, rank, count).notes)) ++count;
  return count;
}

const Note* Life::first(Happening kind) const {
  const auto note = std::ranges::find(notes, kind, &Note::kind);
  return note == notes.end() ? nullptr : &*note;
}

Micros Life::time_of(Happening kind) const {
  const Note* note = first(kind);
  return note == nullptr ? never : note->at_us;
}

History History::read(const std::filesystem::path& folder) {
  History history;
  for (Rank rank = 0; rank < most_ranks; ++rank) {
    const unsigned count = count_incarnations(folder, rank);
    for (unsigned number = 0; number < count; ++number) {
      const IncarnationFiles files(folder, rank, number);
      history.lives.push_back({rank, number, read_log<Operation>(files.operations),
                               read_log<Note>(files.notes), read_log<Sample>(files.samples),
                               read_log<Turn>(files.turns), read_log<Growth>(files.growths),
                               read_log<Starvation>(files.starvations)});
      // A process makes all of its files before its first note. Without the last three, which
      // 0.4 did not record, the rules are only stricter.
      if (history.lives.back().notes.empty()) continue;
      require(files.operations);
      require(files.samples);
    }
    if (const IncarnationFiles next(folder, rank, count); exists(next.operations))
      require(next.notes);
  }
  if (history.lives.empty()) throw std::runtime_error("no records in " + folder.string());
  if (std::ranges::all_of(history.lives,
                          [](const Life& life) { return life.operations.empty(); })) {
    throw std::runtime_error("the records in " + folder.string() + " hold no operation to judge");
  }
  history.faults = read_faults(faults_file(folder));
  return history;
}

Micros History::start_us() const {
  Micros start_us = never;
  for (const Life& life : lives) start_us = std::min(start_us, life.time_of(Happening::started));
  return start_us;
}

}  // namespace landfall::chaos
