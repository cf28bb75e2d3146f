#pragma once

#include <filesystem>
#include <vector>

#include "chaos/record/entries.hpp"
#include "chaos/record/fault.hpp"

namespace landfall::chaos {

/// Where the record of one process lies in a run's folder.
struct IncarnationFiles {
  IncarnationFiles(const std::filesystem::path& folder, Rank rank, unsigned number);

  std::filesystem::path operations;
  std::filesystem::path notes;
  std::filesystem::path samples;
  std::filesystem::path turns;
  std::filesystem::path growths;
  std::filesystem::path starvations;
  std::filesystem::path output;
};

/// The number of processes that have begun a record as `rank`.
unsigned count_incarnations(const std::filesystem::path& folder, Rank rank);

inline std::filesystem::path faults_file(const std::filesystem::path& folder) {
  return folder / "faults.json";
}

/// The history of one incarnation of a rank.
struct Life {
  Rank rank = 0;
  unsigned number = 0;                  ///< 0 for the rank's first process.
  std::vector<Operation> operations{};  ///< In the order of posting.
  std::vector<Note> notes{};
  std::vector<Sample> samples{};
  std::vector<Turn> turns{};
  std::vector<Growth> growths{};
  std::vector<Starvation> starvations{};

  [[nodiscard]] const Note* first(Happening kind) const;
  /// `never` if it did not happen.
  [[nodiscard]] Micros time_of(Happening kind) const;
};

struct History {
  std::vector<Life> lives{};  ///< By rank, then by number.
  std::vector<Fault> faults{};

  /// Throws if the folder holds no record.
  static History read(const std::filesystem::path& folder);

  /// When the first process started.
  [[nodiscard]] Micros start_us() const;
};

}  // namespace landfall::chaos
