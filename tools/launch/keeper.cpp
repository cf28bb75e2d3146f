#include "launch/keeper.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "bootstrap/environment.hpp"
#include "launch/cue.hpp"

namespace landfall::launch::keeper {
namespace {

// Each script is one line, for the sake of login shells such as csh.

// Follows the orders. It has a session of its own, so that it is not stopped along with the rank.
// It goes into the background only then, since the rank may be stopped as soon as it starts.
constexpr const char* servant =
    R"sh(keeper=$1 rank=$2 folder=$3; echo "$rank" >"$folder/rank"; )sh"
    // The id, state and group of each process of the rank, which may have made groups, as `timeout`
    // does, or a session. Without `rank`, /proc numbers processes otherwise than this shell does.
    R"sh(list() { [ "$rank" ] || return; )sh"
    R"sh(for line in $(cut -c-99 /proc/[0-9]*/stat | tr -c "0-9A-Za-z)\n" ,); do )sh"
    R"sh(IFS=,; set -- ${line##*),}; unset IFS; )sh"
    R"sh(case $4 in "$keeper" | "$rank") echo "${line%%,*} $1 $3";; esac; done; }; )sh"
    // In this order, a process that changes its group meanwhile is not missed.
    R"sh(pass_on() { kill -s "$1" -- "-$keeper"; )sh"
    R"sh(for group in $(list | cut -d" " -f3 | sort -u); do )sh"
    R"sh([ "$group" = "$keeper" ] || kill -s "$1" -- "-$group"; done; }; )sh"
    // The keeper is spared, to report the end.
    R"sh(end_if_stopped() { case $(list) in *" T "*) touch "$folder/stopped"; )sh"
    R"sh(for process in $(list | cut -d" " -f1); do )sh"
    R"sh([ "$process" = "$keeper" ] || kill -s KILL "$process"; done; )sh"
    R"sh(kill -s CONT "$keeper";; esac; }; )sh"
    R"sh(end() { pass_on KILL; rm -r "$folder"; kill -s KILL 0; }; )sh"
    // It runs all the time, so unlike `list` it starts no process. A child counts only if
    // it has or had a node, since a rank that works may keep another child stopped.
    R"sh(is_stopped() { for process; do read -r line <"/proc/$process/stat" && )sh"
    R"sh(case $line in *") T "*) case $process in "$rank" | "$joined") return 0;; esac; )sh"
    R"sh(for name in "/proc/$process/task/"*/comm; do )sh"
    R"sh(read -r name <"$name" && [ "$name" = lf-control ] && return 0; done;; esac; )sh"
    R"sh(for list in "/proc/$process/task/"*/children; do children=; read -r children <"$list"; )sh"
    R"sh(is_stopped $children && return 0; done; done; return 1; }; )sh"
    // It must not outlive the keeper, whose number may soon be another's. Only that holds the pipe.
    // The pulses have a process of their own, since they wait while nobody reads the rank's errors.
    R"sh(speaker=; if [ -p "$folder/alive" ]; then )sh"
    R"sh(while :; do { read -r _ && read -r joined; } <"$folder/notes"; )sh"
    R"sh(is_stopped $rank && state=T || state=R; )sh"
    R"sh(echo "landfall-end-${LANDFALL_LAUNCH}pulse00$state" >&4; sleep 1 4>&-; done 3<&- 7>&- & )sh"
    R"sh(speaker=$!; fi; )sh"
    // A restart opens this pipe, to end a process whose host has not seen its connection fail.
    R"sh({ exec 3<&- 4>&- 7>&-; true <"$folder/end" && end; } & )sh"
    // Sleeps are counted, so that a pause of the whole host ends nothing. The clock only makes
    // up for their drift. Until the trap is set, this signal is ignored.
    R"sh({ exec 4>&- 7>&-; silence=0 before=0; trap silence=0 URG; while [ $silence -le "$4" ]; do )sh"
    R"sh(read -r now _ </proc/uptime || now=0; now=${now%.*}; )sh"
    R"sh(silence=$((silence + 1 + (now - before == 2))); before=$now; )sh"
    R"sh(sleep 1 || silence=0; done; end; } 3<&- & watchdog=$!; )sh"
    R"sh(echo $watchdog >"$folder/watchdog"; )sh"
    // A cleaner of TMPDIR may take the files, or their folder. So does the rank's end, which is why
    // they must be missed twice.
    R"sh(put_back() { [ -e "$folder/$1" ] && return; [ "$missed" ] || return; )sh"
    R"sh(mkdir -m 700 "$folder"; [ -O "$folder" ] && [ ! -h "$folder" ] && kill -0 "$keeper" && )sh"
    R"sh(echo "$2" | base64 -d >"$folder/text" && mv "$folder/text" "$folder/$1"; }; )sh"
    R"sh(mend() { for copy in $copies "moves:$moves"; do )sh"
    R"sh(put_back "${copy%:*}" "${copy#*:}" || { missed=1; return; }; done; missed=; }; )sh"
    R"sh({ exec 4>&- 7>&-; umask 077; unset copy copies missed; moves=$(base64 -w0 "$folder/moves"); )sh"
    R"sh(for name in rank watchdog secret hosts; do )sh"
    R"sh(copies="$copies $name:$(base64 -w0 "$folder/$name")"; done; )sh"
    R"sh(while read -r order; do )sh"
    R"sh(case $order in landfall-end-*echo????) (echo "$order");; )sh"
    R"sh(end_if_stopped) end_if_stopped;; )sh"
    R"sh(landfall-end-*) kill -s URG $watchdog; kill -0 "$keeper" && mend;; )sh"
    R"sh(written | refused) mv "$folder/notes.asked" "$folder/notes.$order";; )sh"
    R"sh(*" "*) [ ! -e "$folder/moves" ] || echo "${order#* }" >>"$folder/moves"; )sh"
    R"sh(moves=$moves$(echo "${order#* }" | base64 -w0);; )sh"
    R"sh(*) pass_on "$order";; esac; done; )sh"
    R"sh(rm -r "$folder"; pass_on KILL; kill -s KILL 0; } <&3 | )sh"
    // The echoes have a process of their own too.
    R"sh(while read -r cue; do echo "$cue" >&4; echo "$cue" >&7; done 3<&- & echoer=$!; )sh"
    R"sh(exec 3<&- 4>&- 7>&-; )sh"
    R"sh([ "$speaker" ] && { read -r _ <&6; kill -s KILL $speaker $echoer; end; } &)sh";

constexpr const char* script =
    R"sh(tag=.$LANDFALL_LAUNCH.$LANDFALL_RANK; cd "$1" && folder=$(mktemp -d --suffix="$tag") || exit; )sh"
    R"sh(servant=$2 silence=$3; shift 3; )sh"
    R"sh(export LANDFALL_SECRET_FILE="$folder/secret" LANDFALL_HOSTS="$folder/hosts"; )sh"
    R"sh(export LANDFALL_MOVES="$folder/moves"; )sh"
    R"sh(for file in "$LANDFALL_SECRET_FILE" "$LANDFALL_HOSTS" "$LANDFALL_MOVES"; do )sh"
    R"sh((umask 077; until read -r _ text _ || exit; [ "$text" = . ]; do )sh"
    R"sh(echo "$text"; done >"$folder/text"; base64 -d "$folder/text" >"$file") || )sh"
    R"sh({ rm -r "$folder"; exit 1; }; done; )sh"
    // A terminal would mix the echo of each pulse into the rank's lines.
    R"sh([ -t 0 ] && stty -echo; )sh"
    R"sh(export LANDFALL_NOTES="$folder/notes"; ln -s /proc/$$/fd/1 "$folder/notes.out"; )sh"
    R"sh([ "$LANDFALL_SIZE" = 1 ] || export LANDFALL_RANKS_MEET_AT="$LANDFALL_HOSTS"; )sh"
    // An earlier process of this rank may have outlived its connection, and would hold its port.
    R"sh(end_earlier() { for end in "${folder%/*}"/*"$tag/end"; do for _ in $(seq 40); do )sh"
    R"sh([ "$end" = "$folder/end" ] && break; [ -O "${end%/*}" ] && [ -p "$end" ] || break; )sh"
    R"sh(true <>"$end"; sleep 0.05; done; done; }; end_earlier 2>/dev/null; mkfifo "$folder/end"; )sh"
    R"sh(caught="HUP INT QUIT TERM USR1 USR2"; trap "" $caught; exec 3<&0 </dev/null; )sh"
    R"sh(mkfifo "$folder/alive"; exec 5<>"$folder/alive" 6<"$folder/alive"; trap : $caught; )sh"
    // The rank's own process starts the servant, so that it is there to get a waiting signal.
    R"sh((exec 5>&-; read -r rank _ _ parent _ </proc/self/stat; [ "$parent" = $$ ] || rank=; )sh"
    R"sh((trap "" $caught; )sh"
    R"sh(setsid /bin/sh -c "$servant" landfall $$ "$rank" "$folder" "$silence" )sh"
    R"sh(4>&2 7>&1 >/dev/null 2>&1); )sh"
    R"sh(exec /bin/sh -c 'export LANDFALL_PID=$$; exec "$@"' landfall "$@" 3<&- 6<&-); )sh"
    R"sh(code=$?; trap "" $caught; )sh"
    R"sh(kill -s CONT 0; )sh"
    R"sh(test -e "$folder/stopped" && echo "landfall: ended this rank, which was stopped" >&2; )sh"
    R"sh(notes=0; [ -s "$folder/notes" ] && read -r notes <"$folder/notes"; )sh"
    R"sh([ "$notes" = 0 ] || printf "landfall-end-%snotes00%.1s\n" "$LANDFALL_LAUNCH" "$notes" >&2; )sh"
    R"sh(rm -r "$folder"; kill -s TERM 0; exit $code)sh";

// It is outside the keeper's session, which may be killed as a whole. It puts the text together, so
// that a rank which prints a list of processes does not say farewell.
constexpr const char* farewell_script =
    R"sh(name=$1; shift; "$@"; code=$?; )sh"
    R"sh(for stream in 2 1; do printf "landfall-end-%s%03d\n" "$name" $code >&$stream; done; )sh"
    R"sh(exit $code)sh";

// The keeper may be waiting for room to say how the rank ended. A folder without the rank's number
// goes when the keeper does.
constexpr const char* await_end_script =
    R"sh(for folder in "${TMPDIR:-/tmp}"/*"$1"; do )sh"
    R"sh(while [ -O "$folder" ] && [ -d "/proc/$(cat "$folder/rank")" ]; do sleep 1; done; done; )sh"
    R"sh(echo "$2")sh";

constexpr const char* probe_script =
    R"sh(for folder in "${TMPDIR:-/tmp}"/*".$1."*; do )sh"
    R"sh([ -O "$folder" ] && kill -s URG "$(cat "$folder/watchdog")" && echo "$2"; done)sh";

/// With three for the exit code, they make a cue's mark.
std::string digits_of(unsigned restarts) { return fmt::format("{:05}", restarts % 100'000); }

}  // namespace

std::chrono::seconds longest_silence() {
  using std::chrono::seconds;
  return 5 * std::clamp(std::chrono::ceil<seconds>(bootstrap::peer_timeout_from_environment()),
                        seconds(6), seconds(86'400));
}

Command around(const Command& program) {
  return wrapped(
      {"setsid", "--wait", "/bin/sh", "-c", script, "landfall", std::filesystem::current_path(),
       servant, std::to_string((longest_silence() + time_to_get_through).count())},
      program);
}

Command with_farewell(const Command& command, const std::string& launch, unsigned restarts) {
  return wrapped({"/bin/sh", "-c", farewell_script, "landfall", launch + digits_of(restarts)},
                 command);
}

std::optional<Exit> exit_in(const std::string& mark, unsigned restarts) {
  const std::string start = digits_of(restarts);
  Exit exit;
  if (!mark.starts_with(start) || !absl::SimpleAtoi(mark.substr(start.size()), &exit.code))
    return std::nullopt;
  return exit;
}

bootstrap::Notes notes_in(std::vector<std::string> marks, unsigned restarts) {
  std::erase_if(marks, [](const std::string& mark) { return mark.starts_with("echo"); });
  for (std::size_t next = 1; next < marks.size(); ++next) {
    const std::string& mark = marks[next - 1];
    if (mark.starts_with("notes") && exit_in(marks[next], restarts))
      return bootstrap::Notes::parse(mark.substr(mark.size() - 1));
  }
  return {};
}

std::string farewell(const std::string& launch) { return "landfall-end-" + launch; }

Command await_end(const std::string& launch, Rank rank) {
  return {"/bin/sh", "-c", await_end_script, "landfall", fmt::format(".{}.{}", launch, rank),
          has_ended};
}

Command probe(const std::string& launch) {
  return {"/bin/sh", "-c", probe_script, "landfall", launch, is_there};
}

std::string input(const std::string& file) {
  // A terminal cuts lines at 4 KiB.
  constexpr std::ptrdiff_t line_bytes = 128;
  std::string lines;
  const auto add = [&](const std::string& text) {
    lines += fmt::format("{0} {1} {0}\n", Cue::unprintable, text);
  };
  const std::string text = absl::Base64Escape(file);
  for (const auto piece : absl::StrSplit(text, absl::ByLength(line_bytes), absl::SkipEmpty()))
    add(std::string(piece));
  add(".");
  return lines;
}

std::string order_to_note(const std::string& move) {
  return fmt::format("{} {}", Cue::unprintable, move);
}

}  // namespace landfall::launch::keeper
