#include "replay/run/trace.hpp"

#include <fstream>
#include <string>
#include <system_error>

#include <fmt/format.h>

namespace landfall::replay {
namespace {

/// Throws if any byte cannot be written. `fmt::ostream` overlooks a short write, and throws from
/// its destructor.
class TraceFile {
 public:
  explicit TraceFile(const std::filesystem::path& path) : path_(path), file_(path) { check(); }

  template <typename... Args>
  void print(fmt::format_string<Args...> format, Args&&... args) {
    file_ << fmt::format(format, std::forward<Args>(args)...);
    check();
  }

  void close() {
    file_.close();
    check();
  }

 private:
  void check() const {
    if (file_) return;
    throw std::system_error(errno, std::generic_category(), "cannot write the trace " + path_);
  }

  std::string path_;
  std::ofstream file_;
};

}  // namespace

// A trace has one event a line, and each but the first starts with its comma, so that merging
// needs no parser.

void write_trace(const std::filesystem::path& path, const Part& part,
                 const std::vector<Span>& spans, std::int64_t start_ns) {
  const auto us = [](std::int64_t ns) { return static_cast<double>(ns) / 1e3; };
  TraceFile file(path);
  file.print("[\n");
  file.print(R"({{"ph":"M","name":"process_name","pid":{},"args":{{"name":"rank {}"}}}})"
             "\n",
             part.rank + 1, part.rank);
  for (BlockIndex index = 0; index < spans.size(); ++index) {
    const Part::Block& block = part.blocks[index];
    const Span& span = spans[index];
    if (span.end_ns == 0) continue;  // It came from a checkpoint.
    const std::string details = fmt::format(
        R"("pid":{},"ts":{:.3f},"args":{{"task":{},"bytes":{},"priority":{}}})", part.rank + 1,
        us(span.begin_ns - start_ns), block.task_id, block.bytes, block.priority);
    if (!part.is_incoming(index)) {
      // Thread ids are the whole trace's, not a process's.
      const std::uint64_t thread = (std::uint64_t{part.rank} + 1) * 10'000 + span.worker;
      file.print(R"(,{{"ph":"X","cat":"task","name":"task {}","tid":{},"dur":{:.3f},{}}})"
                 "\n",
                 block.task_id, thread, us(span.end_ns - span.begin_ns), details);
      continue;
    }
    const std::string transfer =
        fmt::format(R"("cat":"transfer","name":"{} from rank {}","id2":{{"local":"{}"}})",
                    block.bytes > max_record_bytes ? "tile" : "record", block.source, index);
    file.print(",{{\"ph\":\"b\",{},{}}}\n", transfer, details);
    file.print(",{{\"ph\":\"e\",{},\"pid\":{},\"ts\":{:.3f}}}\n", transfer, part.rank + 1,
               us(std::max(span.end_ns, span.begin_ns) - start_ns));
  }
  file.print("]\n");
  file.close();
}

void merge_traces(const std::vector<std::filesystem::path>& traces,
                  const std::filesystem::path& path) {
  TraceFile file(path);
  for (const std::filesystem::path& trace : traces) {
    file.print("{}", &trace == traces.data() ? "[\n" : ",");
    std::ifstream events(trace);
    bool is_whole = false;
    for (std::string line; std::getline(events, line);) {
      is_whole = line == "]";
      if (line != "[" && line != "]") file.print("{}\n", line);
    }
    if (!events.eof())
      throw std::system_error(errno, std::generic_category(), "cannot read " + trace.string());
    if (!is_whole) throw std::runtime_error("a rank's trace is cut short: " + trace.string());
  }
  file.print("]\n");
  file.close();
}

}  // namespace landfall::replay
