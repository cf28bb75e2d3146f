#include <unistd.h>

#include <map>

#include "landfall/c_handles.hpp"
#include "landfall/landfall.hpp"
#include "landfall/status.hpp"
#include "tests/bootstrap/joining.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using Variables = std::map<std::string, std::string>;

/// Calls `function` with `variables` as the whole environment.
template <typename Function>
auto with_environment(const Variables& variables, Function function) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : variables) entries.emplace_back(name).append("=").append(value);
  std::vector<char*> pointers(entries.size() + 1);
  for (std::size_t i = 0; i < entries.size(); ++i) pointers[i] = entries[i].data();
  const std::shared_ptr<char*> restore(std::exchange(environ, pointers.data()),
                                       [](char** saved) { environ = saved; });
  return function();
}

Options options_from(const Variables& variables) {
  return with_environment(variables, Options::from_environment);
}

auto IsRefusedForItsSize() { return FailsSaying("no launcher", "LANDFALL_SIZE=1"); }

std::pair<Rank, Rank> place_from(const Variables& variables) {
  const Options options = options_from(variables);
  return {options.rank, options.size};
}

TEST(Options, ReadsEveryVariable) {
  const Options options = options_from({{"LANDFALL_RANK", "3"},
                                        {"LANDFALL_SIZE", " 8\r"},
                                        {"LANDFALL_JOB_DIR", "/jobs/a b"},
                                        {"LANDFALL_HOSTS", "hosts"},
                                        {"LANDFALL_HOST_LIST", "n[1-8]"},
                                        {"LANDFALL_SECRET_FILE", "secret"},
                                        {"LANDFALL_PROGRAM", "coupled model"},
                                        {"LANDFALL_INTERFACE", "ib0"},
                                        {"LANDFALL_CONGESTION_CONTROL", "reno"},
                                        {"LANDFALL_RACK", "b7"},
                                        {"LANDFALL_PORTS", "7000-7063"},
                                        {"LANDFALL_JOIN_TIMEOUT", "2min"},
                                        {"LANDFALL_PEER_TIMEOUT", "1.5"},
                                        {"LANDFALL_WARN_AFTER", "250ms"},
                                        {"LANDFALL_EARLY_BUDGET", "1GiB"},
                                        {"LANDFALL_COPY_BUDGET", "2 MB"},
                                        {"LANDFALL_EAGER_BYTES", "8k"},
                                        {"LANDFALL_MAX_SOCKETS", "100"},
                                        {"LANDFALL_PROGRESS_THREADS", "3"},
                                        {"LANDFALL_PROGRESS_CORES", "1,0-1"},
                                        {"LANDFALL_LOG_LEVEL", "Debug"}});
  EXPECT_EQ(options.rank, 3);
  EXPECT_EQ(options.size, 8);
  EXPECT_EQ(options.job_dir, "/jobs/a b");
  EXPECT_EQ(options.hosts_file, "hosts");
  EXPECT_EQ(options.host_list, "n[1-8]");
  EXPECT_EQ(options.secret_file, "secret");
  EXPECT_EQ(options.program, "coupled model");
  EXPECT_EQ(options.interface, "ib0");
  EXPECT_EQ(options.congestion_control, "reno");
  EXPECT_EQ(options.rack, "b7");
  EXPECT_EQ(options.first_port, 7000);
  EXPECT_EQ(options.last_port, 7063);
  EXPECT_EQ(options.join_timeout, 120s);
  EXPECT_EQ(options.peer_timeout, 1500ms);
  EXPECT_EQ(options.warn_after, 250ms);
  EXPECT_EQ(options.early_budget_bytes, 1 << 30);
  EXPECT_EQ(options.copy_budget_bytes, 2'000'000);
  EXPECT_EQ(options.eager_bytes, 8192);
  EXPECT_EQ(options.max_sockets, 100);
  EXPECT_EQ(options.progress_threads, 3);
  EXPECT_THAT(options.progress_cores, testing::ElementsAre(1, 0, 1));
  EXPECT_EQ(options.log_level, LogLevel::debug);
}

TEST(Options, TakesItsPlaceFromTheInnermostLauncher) {
  using testing::Pair;
  Variables variables;
  EXPECT_THAT([&] { place_from(variables); }, IsRefusedForItsSize());
  variables["SLURM_NTASKS"] = "9";
  EXPECT_THAT([&] { place_from(variables); }, IsRefusedForItsSize());
  variables["SLURM_PROCID"] = "1";
  EXPECT_THAT(place_from(variables), Pair(1, 9));
  variables.insert({{"OMPI_COMM_WORLD_RANK", "2"}, {"OMPI_COMM_WORLD_SIZE", "8"}});
  EXPECT_THAT(place_from(variables), Pair(2, 8));
  variables.insert({{"LANDFALL_RANK", "3"}, {"LANDFALL_SIZE", "7"}});
  EXPECT_THAT(place_from(variables), Pair(3, 7));
  EXPECT_THAT(place_from({{"LANDFALL_RANK", "4"}, {"LANDFALL_HOST_LIST", "n[1-3] slots=2"}}),
              Pair(4, 6));
}

TEST(Options, ARankWithoutASizeIsNeverAJobOfOne) {
  EXPECT_THAT(place_from({{"PMIX_RANK", "1"}, {"LANDFALL_SIZE", "3"}}), testing::Pair(1, 3));
  for (const char* name : {"PMIX_RANK", "PMI_RANK"}) {
    EXPECT_THAT([&] { place_from({{name, "0"}}); }, FailsSaying(name, "LANDFALL_SIZE"));
  }
}

TEST(Options, ThereIsNoDefaultSize) {
  const std::vector<Variables> remains{
      {},
      {{"LANDFALL_SIZE", " "}},
      {{"LANDFALL_JOB_DIR", "job"}, {"LANDFALL_STAGE", "solve"}},
      {{"OMPI_COMM_WORLD_RANK", "0"}},
      {{"SLURM_JOB_ID", "7"}},
      {{"SLURM_JOB_ID", "7"}, {"SLURM_NTASKS", "1"}, {"SLURM_PROCID", "0"}},
      {{"SLURM_JOB_ID", "7"}, {"SLURM_NTASKS", "1"}, {"LANDFALL_JOB_DIR", "job"}},
      {{"SLURM_JOB_ID", "7"}, {"SLURM_STEP_ID", "0"}, {"SLURM_PROCID", "0"}}};
  for (Variables variables : remains) {
    EXPECT_THAT([&] { place_from(variables); }, IsRefusedForItsSize());
    variables["LANDFALL_SIZE"] = "1";
    EXPECT_THAT(place_from(variables), testing::Pair(0, 1));
  }
}

TEST(Options, CJoinsNoJobWithoutASizeButTellsTheCores) {
  ThreadPool pool(1, WorkerClass::normal);
  landfall_node* node = nullptr;
  EXPECT_EQ(with_environment({}, [&] { return landfall_join(nullptr, c_queue(pool), &node); }),
            landfall_invalid_argument);
  EXPECT_THAT(landfall_last_error(), Says("LANDFALL_SIZE=1"));
  std::size_t count = 0;
  EXPECT_EQ(
      with_environment({}, [&] { return landfall_worker_cores(nullptr, nullptr, 0, &count); }),
      landfall_ok);
  EXPECT_GT(count, 0);
}

TEST(Options, CNamesItsProgram) {
  const JobFiles files;
  Joining other = start_joining(files.by_folder(1, 2));
  const std::string folder = files.by_folder(0, 2).job_dir;
  landfall_options options{};
  options.struct_size = sizeof options;
  options.ignore_environment = true;
  options.size = 2;
  options.job_dir = folder.c_str();
  options.interface_name = "lo";
  options.program = "mesher";
  ThreadPool pool(1, WorkerClass::normal);
  landfall_node* node = nullptr;
  EXPECT_EQ(landfall_join(&options, c_queue(pool), &node), landfall_join_failed);
  EXPECT_THAT(error_of(other), Says("=mesher"));
}

TEST(Options, NeverTakesThePlaceOfTheLaunchersDaemonForItsOwn) {
  const Variables in_the_script{
      {"SLURM_JOB_ID", "1"}, {"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "1"}};
  Variables under_a_daemon = in_the_script;
  under_a_daemon.insert({{"SLURM_STEP_ID", "0"}, {"PMIX_NAMESPACE", "prterun-n1-77@1"}});
  for (const Variables& inherited : {in_the_script, under_a_daemon}) {
    for (const char* name : {"PMIX_RANK", "PMI_RANK"}) {
      for (const Rank rank : {0, 2}) {
        Variables variables = inherited;
        variables[name] = std::to_string(rank);
        EXPECT_THAT([&] { place_from(variables); }, FailsSaying(name, "LANDFALL_SIZE"));
        variables["LANDFALL_SIZE"] = "4";
        EXPECT_THAT(place_from(variables), testing::Pair(rank, 4));
      }
    }
  }
  under_a_daemon.insert({{"PMIX_RANK", "2"}, {"LANDFALL_SIZE", "4"}});
  EXPECT_EQ(options_from(under_a_daemon).job_id, "prterun-n1-77@1");
}

TEST(Options, HostsWithoutARankAreNotAJobOfOne) {
  EXPECT_THAT(place_from({{"LANDFALL_HOST_LIST", "n[1-3]"}}), testing::Pair(0, 3));
}

TEST(Options, ALoneProgramInABatchScriptTakesNoFixedPort) {
  const Options options = options_from({{"SLURM_JOB_ID", "7"},
                                        {"ENVIRONMENT", "BATCH"},
                                        {"LANDFALL_SIZE", "1"},
                                        {"SLURM_JOB_NODELIST", "n1"},
                                        {"SLURM_TASKS_PER_NODE", "1"},
                                        {"LANDFALL_SECRET_FILE", "secret"}});
  EXPECT_EQ(options.host_list, "");
}

TEST(Options, TheJobFolderOfCOverridesHostsInTheEnvironment) {
  const JobFiles files;
  const std::string folder = files.path("job");
  landfall_options options{};
  options.struct_size = sizeof options;
  options.size = 1;
  options.job_dir = folder.c_str();
  options.interface_name = "lo";
  ThreadPool pool(1, WorkerClass::normal);
  landfall_node* node = nullptr;
  const auto joining = [&] { return landfall_join(&options, c_queue(pool), &node); };
  EXPECT_EQ(with_environment({{"LANDFALL_HOSTS", files.path("absent")}}, joining), landfall_ok);
  landfall_node_free(node);
}

TEST(Options, TheFieldsOfCOverrideAnIncompleteEnvironment) {
  landfall_options options{};
  options.struct_size = sizeof options;
  options.size = 1;
  ThreadPool pool(1, WorkerClass::normal);
  for (const Variables& variables :
       {Variables{{"PMIX_RANK", "2"}}, Variables{{"LANDFALL_SIZE", "4"}}}) {
    landfall_node* node = nullptr;
    EXPECT_EQ(
        with_environment(variables, [&] { return landfall_join(&options, c_queue(pool), &node); }),
        landfall_ok);
    landfall_node_free(node);
  }
}

TEST(Options, SrunsTasksIgnoreThePmixRankOfAnOuterStep) {
  EXPECT_THAT(place_from({{"SLURM_JOB_ID", "12"},
                          {"SLURM_STEP_ID", "3"},
                          {"SLURM_PROCID", "2"},
                          {"SLURM_STEP_NUM_TASKS", "4"},
                          {"PMIX_RANK", "0"},
                          {"PMIX_NAMESPACE", "slurm.pmix.12.0"}}),
              testing::Pair(2, 4));
}

TEST(Options, SrunMaySpeakPmixItself) {
  const Options options = options_from({{"SLURM_JOB_ID", "12"},
                                        {"SLURM_STEP_ID", "3"},
                                        {"SLURM_PROCID", "2"},
                                        {"SLURM_STEP_NUM_TASKS", "4"},
                                        {"PMIX_RANK", "2"},
                                        {"PMIX_NAMESPACE", "slurm.pmix.12.3"}});
  EXPECT_EQ(options.rank, 2);
  EXPECT_EQ(options.size, 4);
  EXPECT_EQ(options.job_id, "12.3");
}

TEST(Options, ASlurmStepNeedsOnlyASecret) {
  const Options options = options_from({{"SLURM_PROCID", "4"},
                                        {"SLURM_STEP_NUM_TASKS", "5"},
                                        {"SLURM_STEP_NODELIST", "n[09-10],gpu"},
                                        {"SLURM_STEP_TASKS_PER_NODE", "2(x2),1"},
                                        {"LANDFALL_SECRET_FILE", "secret"}});
  EXPECT_EQ(options.host_list, "n09 slots=2\nn10 slots=2\ngpu slots=1\n");
}

TEST(Options, SlurmsRanksFollowItsDistribution) {
  const auto hosts_under = [](const char* distribution) {
    return options_from({{"SLURM_STEP_NODELIST", "a,b"},
                         {"SLURM_STEP_TASKS_PER_NODE", "3,1"},
                         {"SLURM_DISTRIBUTION", distribution},
                         {"SLURM_DIST_PLANESIZE", "2"},
                         {"LANDFALL_SECRET_FILE", "secret"}})
        .host_list;
  };
  EXPECT_EQ(hosts_under("block:cyclic"), "a slots=3\nb slots=1\n");
  EXPECT_EQ(hosts_under("cyclic:block"), "a slots=1\nb slots=1\na slots=1\na slots=1\n");
  EXPECT_EQ(hosts_under("plane"), "a slots=2\nb slots=1\na slots=1\n");
  EXPECT_THAT([&] { hosts_under("arbitrary"); }, FailsSaying("arbitrary", "LANDFALL_JOB_DIR"));
}

TEST(Options, ATaskThatIsNotWhereTheNodeListPutsItIsRefused) {
  Variables variables{{"SLURM_JOB_ID", "7"},
                      {"SLURM_STEP_ID", "0"},
                      {"SLURM_STEP_NUM_TASKS", "4"},
                      {"SLURM_STEP_NODELIST", "Node[1-2]"},
                      {"SLURM_STEP_TASKS_PER_NODE", "2(x2)"},
                      {"SLURM_PROCID", "1"},
                      {"SLURM_NODEID", "0"},
                      {"LANDFALL_SECRET_FILE", "secret"}};
  EXPECT_THAT(place_from(variables), testing::Pair(1, 4));
  variables["SLURM_NODEID"] = "1";
  EXPECT_THAT([&] { place_from(variables); },
              FailsSaying("task 1 on Node2", "--distribution=block"));
  EXPECT_EQ(with_environment(variables, job_from_environment).host_list,
            "Node1 slots=2\nNode2 slots=2\n");
  for (const Variables::value_type& other_order :
       {Variables::value_type{"SLURM_DISTRIBUTION", "cyclic"}, {"LANDFALL_JOB_DIR", "job"}}) {
    Variables more = variables;
    more.insert(other_order);
    EXPECT_THAT(place_from(more), testing::Pair(1, 4));
  }
}

TEST(Options, ABatchScriptIsNoRankOfItsAllocation) {
  Variables variables{{"SLURM_JOB_ID", "12"}, {"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "4"}};
  EXPECT_THAT([&] { place_from(variables); }, IsRefusedForItsSize());
  variables.insert({{"ENVIRONMENT", "BATCH"}, {"LANDFALL_JOB_DIR", "job"}});
  EXPECT_THAT([&] { place_from(variables); }, IsRefusedForItsSize());
  variables["SLURM_STEP_ID"] = "0";
  EXPECT_THAT(place_from(variables), testing::Pair(0, 4));
}

TEST(Options, TheJobIdIsSlurmsOnlyForRanksThatSrunStarted) {
  Variables variables{
      {"SLURM_JOB_ID", "12"}, {"SLURM_STEP_ID", "3"}, {"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "1"}};
  EXPECT_EQ(options_from(variables).job_id, "12.3");
  variables.insert({{"OMPI_COMM_WORLD_RANK", "0"}, {"OMPI_COMM_WORLD_SIZE", "1"}});
  EXPECT_EQ(options_from(variables).job_id, "");
  variables["LANDFALL_JOB_ID"] = "12.1";
  EXPECT_EQ(options_from(variables).job_id, "12.1");
}

TEST(Options, TwoJobsOfMpirunHaveDifferentIds) {
  Variables variables{{"OMPI_COMM_WORLD_RANK", "0"},
                      {"OMPI_COMM_WORLD_SIZE", "2"},
                      {"PMIX_NAMESPACE", "731906049"}};
  EXPECT_EQ(options_from(variables).job_id, "731906049");
  variables.insert({{"LANDFALL_RANK", "0"}, {"LANDFALL_SIZE", "2"}});
  EXPECT_EQ(options_from(variables).job_id, "");
}

TEST(Options, ABadValueIsRefusedByName) {
  const std::vector<Variables::value_type> mistakes{{"LANDFALL_RANK", "0"},
                                                    {"LANDFALL_RANK", "-1"},
                                                    {"LANDFALL_SIZE", "2"},
                                                    {"LANDFALL_SIZE", "0"},
                                                    {"LANDFALL_SIZE", "4294967297"},
                                                    {"LANDFALL_PORTS", "7010-7000"},
                                                    {"LANDFALL_PORTS", "1-70000"},
                                                    {"LANDFALL_JOIN_TIMEOUT", "soon"},
                                                    {"LANDFALL_PEER_TIMEOUT", "0"},
                                                    {"LANDFALL_WARN_AFTER", "99999999h"},
                                                    {"LANDFALL_EARLY_BUDGET", "1,5G"},
                                                    {"LANDFALL_EAGER_BYTES", "257KiB"},
                                                    {"LANDFALL_EAGER_BYTES", "4GiB"},
                                                    {"LANDFALL_MAX_SOCKETS", "1"},
                                                    {"LANDFALL_PROGRESS_THREADS", "1"},
                                                    {"LANDFALL_PROGRESS_CORES", "0-4000000000"},
                                                    {"LANDFALL_LOG_LEVEL", "loud"}};
  for (const auto& mistake : mistakes) {
    Variables variables{mistake};
    if (mistake.first != "LANDFALL_RANK") variables.emplace("LANDFALL_SIZE", "1");
    EXPECT_THAT([&] { options_from(variables); }, FailsSaying(mistake.first)) << mistake.second;
  }
}

TEST(Options, ValuesSetInCodeAreCheckedToo) {
  using bootstrap::join;
  EXPECT_THAT([] { join({.rank = 2, .size = 2}); }, FailsSaying("rank", "from 0 to 1"));
  EXPECT_THAT([] { join({.size = max_ranks + 1}); }, FailsSaying("from 1 to 65536"));
  EXPECT_THAT([] { join({.first_port = 7000}); }, FailsSaying("last_port"));
  EXPECT_THAT([] { join({.join_timeout = -1s}); }, FailsSaying("join_timeout"));
}

}  // namespace
}  // namespace landfall::test
